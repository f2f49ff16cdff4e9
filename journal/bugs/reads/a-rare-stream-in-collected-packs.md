# A rare stream in collected packs

**Current.** Fixed. After a turn in the archive that found nothing, the next reads as many packs' directories as a look may pass.

To read a wide topic in short jobs, each turn was given as many directories as its credit could use if they were full of its entries, and at least two. A collection packs the whole log, though, and one stream may be in few of those packs.
Its reader then crossed them two at a turn, and was sent nothing for 2.6 s. Kafka seed 231 of that day found it, as a starved reader. Before that change a turn had passed up to 64.

To give every turn 64 would read directories in vain for a busy stream with little credit, so only a turn after an empty one gets them. No test but the sweep holds this.
