# Open: capacity seed 34 saturates a host before its trigger

- **Found by:** `make test`, after the fixes of release 0.5.0's bugs had changed the simulator's random draws.
- **How it shows:** At 85% of the capacity, with weak and stalling hosts, one host is 100% busy, and the p99 of gets is 197 ms. No request fails, and no answer is wrong.
- **Cause:** Not traced. It is the same without the change to the hot-key detector. Of capacity seeds 1 to 388, 20 miss a limit with 0.5.0 and 20 after the fixes. 17 of them are the same seeds.
- **Test:** `known_misses.txt` lists it.
