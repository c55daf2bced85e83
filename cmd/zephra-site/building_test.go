package main

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

// The unit IDs of a building's devices.
const inverterUnit, meterUnit, solarUnit = 1, 2, 3

// building is a Modbus TCP server for a battery, a meter and a solar inverter. It uses only the standard library and
// offsets from the published SunSpec models, so that it shares no mistake with the driver.
type building struct {
	mutex sync.Mutex // guards the fields below
	// registers holds each unit's registers from 40000, and models their parts by model ID.
	registers map[byte][]uint16
	models    map[uint16][]uint16

	consumptionW, solarW float64
	isMeterLost          bool
	updatedAt, revertsAt time.Time
	// batteryW is positive for discharge. avoidedWh is the import that the battery has avoided.
	batteryW, chargedWh, dischargedWh, avoidedWh float64
}

func newBuilding(capacityKWh, powerKW uint16) *building {
	b := &building{registers: map[byte][]uint16{}, models: map[uint16][]uint16{}, updatedAt: time.Now()}
	b.addUnit(inverterUnit, [][2]uint16{{1, 66}, {701, 153}, {702, 50}, {704, 65}, {713, 7}})
	b.addUnit(meterUnit, [][2]uint16{{1, 66}, {213, 124}})
	b.addUnit(solarUnit, [][2]uint16{{1, 66}, {103, 50}})
	b.models[701][116], b.models[701][120] = 2, 0                                // W_SF, TotWh_SF
	b.models[702][2], b.models[702][45] = powerKW, 3                             // WMaxRtg, W_SF
	copy(b.models[713][2:], []uint16{capacityKWh, 0, 9000, 10000, 0, 3, 0xFFFE}) // WHRtg to Pct_SF
	clear(b.models[704][22:33])                                                  // WSetEna to WSetRvrtTms
	b.models[704][55], b.models[103][15] = 0, 1                                  // WSet_SF, W_SF
	return b
}

func (b *building) addUnit(unit byte, headers [][2]uint16) {
	registers := slices.Repeat([]uint16{0xFFFF}, 1000)
	rest := registers[copy(registers, []uint16{0x5375, 0x6E53}):]
	for _, header := range headers {
		copy(rest, header[:])
		b.models[header[0]], rest = rest, rest[2+header[1]:]
	}
	b.registers[unit] = registers
}

// accessState brings the building up to the present, and runs access under its lock.
func (b *building) accessState(access func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, netLoadW := time.Now(), b.consumptionW-b.solarW
	hours := max(min(now.Sub(b.updatedAt), b.revertsAt.Sub(b.updatedAt)), 0).Hours()
	b.dischargedWh += max(b.batteryW, 0) * hours
	b.chargedWh += max(-b.batteryW, 0) * hours
	b.avoidedWh += min(b.batteryW, netLoadW) * hours
	b.updatedAt = now
	if now.After(b.revertsAt) {
		clear(b.models[704][24:26])
		b.batteryW = 0
	}
	b.models[701][10], b.models[103][14] = uint16(int16(math.Round(b.batteryW/100))), uint16(b.solarW/10)
	copy(b.models[701][19:], []uint16{0, 0, 0, uint16(b.dischargedWh), 0, 0, 0, uint16(b.chargedWh)})
	exportBits := math.Float32bits(float32(b.batteryW - netLoadW))
	b.models[213][28], b.models[213][29] = uint16(exportBits>>16), uint16(exportBits)
	access()
}

func (b *building) getBatteryPower() (powerW float64) {
	b.accessState(func() { powerW = b.batteryW })
	return powerW
}

func (b *building) handleRequest(unit byte, request []byte) []byte {
	const readFunction, noResponseException = 3, 11
	if unit == meterUnit && b.isMeterLost {
		return []byte{request[0] | 0x80, noResponseException}
	}
	registers := b.registers[unit][binary.BigEndian.Uint16(request[1:])-40000:][:binary.BigEndian.Uint16(request[3:])]
	if request[0] == readFunction {
		response, _ := binary.Append([]byte{readFunction, byte(2 * len(registers))}, binary.BigEndian, registers)
		return response
	}
	_, _ = binary.Decode(request[6:], binary.BigEndian, registers)
	controls := b.models[704]
	b.batteryW = float64(int32(controls[24])<<16 | int32(controls[25]))
	b.revertsAt = b.updatedAt.Add(time.Duration(controls[32]) * time.Second)
	return request[:5]
}

func (b *building) serveConnection(socket net.Conn) error {
	for {
		var header [7]byte
		if _, err := io.ReadFull(socket, header[:]); err != nil {
			return err
		}
		message := make([]byte, binary.BigEndian.Uint16(header[4:])-1)
		if _, err := io.ReadFull(socket, message); err != nil {
			return err
		}
		b.accessState(func() { message = b.handleRequest(header[6], message) })
		binary.BigEndian.PutUint16(header[4:], uint16(len(message)+1))
		if _, err := socket.Write(append(header[:], message...)); err != nil {
			return err
		}
	}
}
