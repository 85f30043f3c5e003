# Coding filled a small node

A model tester of release 0.5.0 enabled 6+3 on nine nodes, of which one had a fifth of the others' capacity. That node had to hold a ninth of
all fragments. It filled up, and 15 of 200 puts got 507 in a half-empty cluster.

A coding round took its quota from all the space that a holder had left for puts.

A holder now offers only its space below the [fill limit](../fill-limit.md), unless coding frees space on it. Repairs of fragments may still use
the rest. The status then says that the groups lack the space to code bodies. The command still accepts such a code.

Tests: `SpaceGuard.CodingLeavesASmallNodeSpaceForPuts` and `SpaceGuard.CodingFreesNodesThatAreBeyondTheLimit`.
