import os,math,statistics as st
plan=os.environ['K_PLAN'].split(); R=[l.split() for l in open(os.environ['K_OUT'])][:-2]
X=[[int(r[0])>>i&1 for i in range(len(plan))] for r in R]; Y=[[max(float(v),.05) for v in r[1:]] for r in R]
print(len(R),'spells; medians',*['%.1f'%st.median(c) for c in zip(*Y)],'p99 by tenth',*['%.0f'%st.median(y[1] for y in Y[i*len(Y)//10:(i+1)*len(Y)//10]) for i in range(10)])
Y=[[100*math.log(v) for v in y[:4]]+y[4:] for y in Y]; n=len(plan)
def detrend(M): return [[v-st.mean(m[j] for m in M[max(0,i-3):i+4]) for j,v in enumerate(r)] for i,r in enumerate(M)]
X,Y=detrend(X),detrend(Y)
def fit(y):
    w=[1]*len(y)
    for _ in range(6):
        A=[[sum(k*x[i]*x[j] for k,x in zip(w,X)) for j in range(n)]+[sum(k*x[i]*v for k,x,v in zip(w,X,y))] for i in range(n)]
        for i in range(n):
            A[i]=[v/A[i][i] for v in A[i]]
            for j in range(n):
                if j!=i: A[j]=[a-A[j][i]*b for a,b in zip(A[j],A[i])]
        b=[a[n] for a in A]; r=[abs(v-sum(p*q for p,q in zip(b,x))) for x,v in zip(X,y)]; s=1.48*st.median(r); w=[min(1,1.3*s/max(e,1e-9)) for e in r]
    return b+[2.5*s/math.sqrt(len(y)-n)]
B=[fit(c) for c in zip(*Y)]
for i,p in enumerate(plan+['(error)']): print('%+.0f/%+.0f%% d %+.0f/%+.0f%% c %+.2f %+.2f'%tuple(b[i] for b in B),p)
