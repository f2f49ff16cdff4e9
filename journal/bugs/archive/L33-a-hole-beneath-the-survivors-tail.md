# L33: a hole in the archive hid entries that a forced restart could have kept

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md), and in the first case with no damage at all.

| how it showed | fix |
| --- | --- |
| The survivor had all of the segment that the archive lacked, and had not heard that its last frame was committed. So the hole stayed, and the later segments were lost. | An archived segment that follows the survivor's tail shows that its marks were committed (`lastThatFollows`). The hole is filled if its hash list confirms it, and otherwise the report asks for `--trust-unchecked`. |
| Behind the hole, the archive had committed frames where the survivor had an overruled tail. The tail was kept, and nothing was said. | That is `DAMAGE` (`reportOtherFrames`). |
| Once one hole was filled, the archive's replay reached a second, which stayed. | Holes are filled until none can be (`mendedLog`). |

**Tests.** The stories that `TestStories` lists under L33.

**Cost.** The archived segments that the log does not record are read a few times more. There are seldom more than three.
