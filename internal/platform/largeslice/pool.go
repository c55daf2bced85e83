package largeslice

import "sync"

// Pool recycles the working slices of a frequent pass over the fleet. The zero value is ready, and is safe for
// concurrent use.
type Pool[E any] struct{ slices sync.Pool }

// Take returns count zero values.
func (p *Pool[E]) Take(count int) []E {
	if values, exists := p.slices.Get().(*[]E); exists && cap(*values) >= count {
		clear((*values)[:count])
		return (*values)[:count]
	}
	return make([]E, count)
}

// Release offers values to a later Take. The caller must not use them afterwards.
func (p *Pool[E]) Release(values []E) { p.slices.Put(&values) }
