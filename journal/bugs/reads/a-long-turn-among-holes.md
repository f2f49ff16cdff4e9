# A long turn among holes

**Current.** Fixed. A read's stride in the archive begins again after each turn that the disk has served.

A read doubles the batches that it takes from the archive while its turns are quick. Among damaged segments, a turn can be quick because the disk had most of it. In seed 3118 of that day a later turn then needed two round trips for each
of about 50 batches, and its reader got nothing for 1.54 s, where the limit is 1.5. That the stride had grown so was inferred from the count of batches. No test but the sweep holds this.
