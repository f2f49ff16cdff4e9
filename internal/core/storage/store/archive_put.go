package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// readBackLanes is how many parts of a large object are read back at once. One request's rate is far below a store's.
const readBackLanes = 16

type object struct {
	name    string
	content Parts
}

// Each runs tasks that share nothing, at once if the driver can.
func (d Devices) Each(count int, task func(int)) {
	_ = d.together(count, func(i int) error { task(i); return nil })
}

// together is Each, and returns the first one's error of those that fail.
func (d Devices) together(count int, task func(int) error) error {
	errs := make([]error, count)
	if d.Together == nil || count <= 1 {
		for i := range count {
			if err := task(i); err != nil {
				return err
			}
		}
		return nil
	}
	d.Together(count, func(i int) { errs[i] = task(i) })
	return cmp.Or(errs...)
}

// putAll stores the objects of each stage at once, and begins a stage only when the one before has been read back.
func putAll(devices Devices, chunkBytes int, stages ...[]object) error {
	for _, objects := range stages {
		each := devices
		if len(objects) > 1 {
			each.Together = nil
		}
		if err := devices.together(len(objects), func(i int) error { return objects[i].put(each, chunkBytes) }); err != nil {
			return err
		}
	}
	return nil
}

// PutVerified stores an object unless the archive has it already, and reads it back.
func PutVerified(archive Archive, name string, chunkBytes int, content ...[]byte) error {
	return object{name, content}.put(Devices{Archive: archive}, chunkBytes)
}

func (o object) put(devices Devices, chunkBytes int) error {
	err := o.compare(devices, chunkBytes)
	if err == nil {
		err = devices.Archive.Sync(o.name)
	}
	for tries := 0; tries < 3 && errors.Is(err, ErrDamaged); tries++ {
		if err = o.write(devices); err == nil {
			err = o.compare(devices, chunkBytes)
		}
	}
	return err
}

func (o object) write(devices Devices) error {
	if !HoldsEntries(o.name) {
		return devices.Archive.Put(o.name, o.content...)
	}
	return devices.Archive.PutChecked(o.name, func() error {
		return devices.together(2, func(task int) error {
			if segment, _ := NumberOf(o.name); task == 0 && devices.fencedAs != nil {
				return CheckNotPurged(devices.Archive, devices.fencedAs, segment)
			} else if task == 1 {
				return devices.checkNotBlanked(o)
			}
			return nil
		})
	}, o.content...)
}

// compare returns ErrDamaged unless every byte reads back.
func (o object) compare(devices Devices, chunkBytes int) error {
	steps := slices.Collect(o.content.Steps(func() int { return chunkBytes }))
	lanes := min(len(steps), readBackLanes)
	return devices.together(lanes, func(lane int) error {
		for i := lane; i < len(steps); i += lanes {
			got, err := readObject(devices.Archive, o.name, int64(i)*int64(chunkBytes), steps[i].Bytes())
			if err != nil {
				return err
			}
			if !steps[i].Equal(got) {
				return fmt.Errorf("%w: the archive's %s reads back differently", ErrDamaged, o.name)
			}
		}
		return nil
	})
}

// readObject treats an object that is absent like one that is too short, and one that its device cannot read as damaged.
func readObject(archive Archive, name string, offset int64, length int) ([]byte, error) {
	data, err := orEmpty(archive.Get(name, offset, length))
	if errors.Is(err, ErrUnreadable) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, err
}
