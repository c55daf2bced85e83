package round

import (
	"iter"
	"math/bits"

	"zephra.example/zephra/internal/protocol/units"
)

// siteSet is a bit set of site indexes. The zero value is empty.
type siteSet []uint64

func (s *siteSet) add(site units.SiteIndex) {
	for int(site/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[site/64] |= 1 << (site % 64)
}

func (s *siteSet) remove(site units.SiteIndex) {
	if s.contains(site) {
		(*s)[site/64] &^= 1 << (site % 64)
	}
}

func (s *siteSet) setMember(site units.SiteIndex, isMember bool) {
	if isMember {
		s.add(site)
	} else {
		s.remove(site)
	}
}

func (s *siteSet) contains(site units.SiteIndex) bool {
	return int(site/64) < len(*s) && (*s)[site/64]&(1<<(site%64)) != 0
}

func (s *siteSet) addAll(sites []units.SiteIndex) {
	for _, site := range sites {
		s.add(site)
	}
}

// listOthers returns the elements of sites that are not members.
func (s *siteSet) listOthers(sites []units.SiteIndex) (others []units.SiteIndex) {
	for _, site := range sites {
		if !s.contains(site) {
			others = append(others, site)
		}
	}
	return others
}

// addRange adds the sites from first up to, but not including, end.
func (s *siteSet) addRange(first, end int) {
	for site := first; site < end; site++ {
		s.add(units.SiteIndex(site))
	}
}

// listBelow returns the members below siteCount in ascending order.
func (s siteSet) listBelow(siteCount int) iter.Seq[units.SiteIndex] {
	return s.listBetween(0, siteCount)
}

// listBetween returns the members from first up to, but not including, end in ascending order.
func (s siteSet) listBetween(first, end int) iter.Seq[units.SiteIndex] {
	return func(yield func(units.SiteIndex) bool) {
		mask := ^uint64(0) << (first % 64)
		for position := first / 64; position < len(s) && position*64 < end; position++ {
			for word := s[position] & mask; word != 0; word &= word - 1 {
				site := position*64 + bits.TrailingZeros64(word)
				if site >= end || !yield(units.SiteIndex(site)) {
					return
				}
			}
			mask = ^uint64(0)
		}
	}
}
