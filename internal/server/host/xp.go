package host
import ("os";"strconv";"time";"tideline/internal/net/stage";"tideline/internal/core/write/flow";"tideline/internal/core/replica")
func xp(n string, d int) int { v,e:=strconv.Atoi(os.Getenv(n)); if e!=nil {return d}; return v }
var turnPeriod=time.Duration(xp("P",250))*time.Microsecond
var xpA=xp("A",1)
func count(n string){ stage.Named(n).Since(stage.Now()-time.Millisecond)}
func init(){ flow.Share=time.Duration(xp("D",8)); replica.Slice=xp("S",32) }
