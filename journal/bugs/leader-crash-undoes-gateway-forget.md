# A crash of the leader undid `gateway forget`

- **Id:** t18-7
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** The leader crashed within a second of a successful `gateway forget`, and its successor listed the
  gateway again.
- **Cause:** The leader replied before it replicated the list of gateways. Its successor also kept what it had learned
  from the leader's last status.
- **Fix:** The command is replicated with its reply, like every other change. From feature version 4 on, a new leader
  drops the gateways that are down and not in the replicated list.
- **Test:** `CommandTest.ForgottenGatewayStaysForgottenAfterTheLeaderCrashes`.
- **Cost:** The command waits for a commit.
