#!/usr/bin/env python3
"""sum.py LOADS VARIANT...: runs loads under each variant (A=1,B=2), and sums by family."""
import sys,os,json,subprocess,collections,math
from concurrent.futures import ThreadPoolExecutor
loads=[]
for a in sys.argv[1].split():
    f,s=a.split(':')
    for s in s.split(','):
        x,n=(s+'+1').split('+')[:2]; loads+=[f'{f}:{i}' for i in range(int(x),int(x)+int(n))]
def run(j):
    v,l=j; env={'RAYON_NUM_THREADS':'1',**{'K_'+k.split('=')[0]:(k+'=1').split('=')[1] for k in (os.environ.get('B','')+','+v).split(',') if k not in('','-')}}
    r=subprocess.run(['nice',os.environ.get('SB','/tmp/express/sb'),l],env=env,capture_output=True,text=True)
    try: return json.loads(r.stdout)
    except ValueError: print('FAILED',j,r.stderr[:200])
with ThreadPoolExecutor(int(os.environ.get('J',6))) as p:
    jobs=[(v,[p.submit(run,(v,l)) for l in loads]) for v in sys.argv[2:]]
    for v,js in jobs:
        g=collections.defaultdict(list)
        for c in filter(None,(j.result() for j in js)): g['~'*c['is_rare']+(c['name'].split(':')[0][2:] if c['name'][1]=='/' else c['name'][:4])].append(c)
        out=[]
        for f,cs in g.items():
            t=lambda k:sum(c[k] for c in cs); bad=[c for c in cs if c['errors']+c['bystanders']]
            gm=lambda k:math.exp(sum(math.log(c[k]+1) for c in cs)/len(cs))
            out.append(f"{f} E{t('errors')+t('bystanders')}/{len(bad)} U{t('unknown')} S{sum(c['stall_ms']>=500 for c in cs)}/{gm('stall_ms'):.0f} P{gm('step_p99_us')/1e3:.1f}"+' BROKEN'*t('is_broken')+(f" D{t('shed')} d{t('drops')} "+' '.join(f"{c['name'].split(':')[1]}:{c['errors']+c['bystanders']}" for c in bad) if os.environ.get('V') else ''))
        print(v+':',' | '.join(out),flush=True)
