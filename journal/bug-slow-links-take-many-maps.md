# Links that slowed down together took a map for every few

**How it showed.** With a tenth of the links of 1,024 nodes slow, a timestep of 4.5 s [took 203 s and 38 maps](bug-planning-silences-a-node.md). Every node routes again for each map.

**Cause.** A link was reported only once it had lost a quarter of a second, which those that the routes hardly used had not. The new routes then found the next few.
Yet an emulated link's transmitter shows its rate from hellos alone.

**Fix.** The quarter of a second is what makes a link worth a map of its own. When a map is being made anyway, a node reports each link whose transmitter has been short in its last readings.

**Test.** `jobs.SlowLinks.many_that_slow_down_at_once_take_few_maps`, on a simulated 12x12 torus: 2 maps and 7 s, where it took 11 and 9 s.

**Cost.** A map may list slow links that no route would have used, and another is made when they heal. No format changed.
