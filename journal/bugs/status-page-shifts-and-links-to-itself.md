# The status page shifted its columns, and linked to its own monitor

Found by a model tester of release 0.5.0, in a window of 390 pixels.

| How it showed | Cause | Fix | Test in test_status_page.py |
| --- | --- | --- | --- |
| The table of nodes shifted by up to 40 pixels under load. | Its columns took the width of their figures. | The columns of latencies and sizes have a minimum width. | `test_node_table_keeps_its_columns_while_the_figures_change` |
| When the page's monitor died, the first link to the others led to it. | The page did not know its monitor. | It omits that link. | `test_page_turns_gray_without_its_monitor_and_recovers`, which had expected all three links |
