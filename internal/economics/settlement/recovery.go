package settlement

import (
	"context"
	"encoding/json"
	"errors"
	"math"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/storage/recordstore"
)

// FindUsedIdentifiers returns the highest trade IDs and the counts of regions and groups in the stored lines from the interval of
// start on.
func FindUsedIdentifiers(
	ctx context.Context, records recordstore.Reader, start fleet.UnixMilli,
) (used fleet.UsedIdentifiers, err error) {
	from := recordstore.NewKey(int64(truncateTime(start, intervalLength)), 0, 0, 0)
	to := recordstore.NewKey(math.MaxInt64, 0, 0, 0)
	lastIDs := map[Kind]uint64{}
	scanErr := records.ScanRecords(ctx, recordstore.Settlement, from, to, func(item recordstore.Item) bool {
		var line Line
		err = json.Unmarshal(item.Value, &line)
		lastIDs[line.Kind] = max(lastIDs[line.Kind], line.ID)
		used.RegionCount = max(used.RegionCount, len(line.RegionEnergy), scopetree.GetRegion(line.Scope)+1)
		used.GroupCount = max(used.GroupCount, int(scopetree.GetGroupNumber(line.Scope)))
		return err == nil
	})
	used.LastOrderID, used.LastScheduleID = fleet.OrderID(lastIDs[KindOrder]), fleet.ScheduleID(lastIDs[KindSchedule])
	used.LastCallID, used.LastAwardID = fleet.CallID(lastIDs[KindCall]), fleet.AwardID(lastIDs[KindAward])
	return used, errors.Join(scanErr, err)
}

// ListUnreadableMonths returns the names of the closed months whose month records are not whole in records.
func ListUnreadableMonths(
	ctx context.Context, records recordstore.Reader, months commercial.ClosedMonths,
) (names []string, _ error) {
	service := NewService(nil, struct {
		recordstore.Reader
		recordstore.Writer
	}{Reader: records})
	for _, closed := range months {
		if _, err := service.LoadMonthRecord(ctx, closed.MonthClosure); errors.Is(err, ErrUnreadable) {
			names = append(names, closed.Month)
		} else if err != nil {
			return nil, err
		}
	}
	return names, nil
}
