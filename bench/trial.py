import sys
steps=[];cur={};last=0;keeper=False
for l in list(open(sys.argv[1]))[:-1]:
    t,tag,v=l.split();t=int(t)
    if tag=="K": keeper=v=="0";cur["K"]=1;continue
    if tag=="idle": cur={"K":int(keeper),"t":t}
    else: cur[tag]=t-last
    if tag=="begin": cur["T"]=int(v)
    if tag=="finish" and "write" in cur and t>float(sys.argv[2])*1e6: cur["all"]=t-cur["t"];steps.append(cur);cur={}
    last=t
steps.sort(key=lambda s:s["all"]);top=steps[-len(steps)//100:]
print(" ",len(steps)," ".join(f"{k} {sum(s[k] for s in steps)//len(steps)}/{sum(s[k] for s in top)//len(top)}" for k in "begin encode write sync finish".split()),"tick",sum(s["T"] for s in top),"keeper",sum(s["K"] for s in top),"of",len(top))
