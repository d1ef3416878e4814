# Where the time goes

**The question for a machine of its own.** With 1,000 controllers on 32 cores, what do the start, a deploy and a reaction wait for? And with two or three times Lakeshore's inverters, what is it that collapses?
