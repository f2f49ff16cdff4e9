package host
import ("os";"strconv";"time";"tideline/internal/net/stage";"tideline/internal/core/write/flow";"tideline/internal/core/replica")
func xp(n string) int { v,_:=strconv.Atoi(os.Getenv(n)); return v }
var xpPeriod=time.Duration(xp("P"))*time.Microsecond
var xpLock,xpRing,xpFollow=xp("L")>0,xp("R")>0,xp("F")>0
var laps=map[string]*stage.Stage{}
var lapAt time.Duration
func lap(n string){ s:=laps[n]; if s==nil {s=stage.Named(n);laps[n]=s}; lapAt+=s.Since(lapAt)}
func count(n string){ stage.Named(n).Since(stage.Now()-time.Millisecond)}
func init(){ flow.Least=time.Duration(xp("G"))*time.Microsecond; replica.Lap=lap }
