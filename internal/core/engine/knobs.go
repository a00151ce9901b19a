package engine
import ("os";"strconv";"fmt";"time")
func knob(n string) bool { return os.Getenv("K"+n) != "" }
func knobN(n string, d int) int { if v,err:=strconv.Atoi(os.Getenv("K"+n));err==nil {return v}; return d }
var lastT = map[*task]time.Time{}
func dbg(t *task) {
 if !knob("T") || t.message!=nil || t.now.Wall.Sub(lastT[t])<time.Duration(knobN("T",0))*time.Millisecond { return }
 lastT[t]=t.now.Wall
 n:=len(t.committee.Members)
 l:=(t.committee.Position(t.self)-int(t.agreement.voters.Leader(1))+n)%n+1
 fmt.Printf("L%d t=%d r=%d call=%d short=%b nt=%v:",l,t.now.Wall.Sub(t.pace.opens).Milliseconds(),t.agreement.round(),t.agreement.lastCall().Sub(t.pace.opens).Milliseconds(),t.bulk.short,t.agreement.needsNoTrust())
 for _,s:=range t.bulk.sender.streams { fmt.Printf(" [%d w%d p%d r%d]",s.emptyTrip.Milliseconds(),s.window>>10,s.padded>>10,s.received>>10)}
 fmt.Println()
}
