# Where the time goes

## The question for separate machines

On one machine the main job has 12 servers, and a sender pays for its receiver's network stack. With 50 and 200 servers on machines of their own, which phase makes the slowest steps slow?
And at what load does the new lane give way, beside bcfcbf23 and TCP?
