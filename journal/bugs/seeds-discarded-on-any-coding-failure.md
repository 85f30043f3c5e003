# The seeds discarded copies whenever the coding check failed (K89)

- **Found by:** A model that reviewed the changes to tests.
- **How it showed:** By reading. After any loss, convergence ran `discard-copies --all` for every failure of the coding check. The simulated operator ran it in every round.
- **Cause:** Kept fragments look like surplus ones, and the discard was the shortest way to make them go. It would also have hidden fragments that holders keep without a reason.
- **Fix:** Convergence discards only if the health reports kept fragments, and the check passes apart from surplus fragments whose version predates a loss of their group.
  The operator discards only while the health reports kept copies. It still does so for nodes that are out, as the manual says.
- **Test:** The random seeds. The stricter check found no bug. In one of 2,500 seeds with coding, the monitors refused `node remove` during a fault, and the discard then waited for that node.
  The operator now declares such a node lost, as the refusal advises. In one of 6,000 further seeds, a kept fragment had lost its bytes at feature version 5, which repairs none. Below version 6, the check now skips kept fragments before it reads them.
