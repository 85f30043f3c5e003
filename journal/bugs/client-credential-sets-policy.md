# The client credential could make a bucket public

- **Bug:** access-10. Found by a tester (a model) on 0.3.0.
- **Symptom:** A policy that a client put into `picket.gateway` before the first gateway started was imported.
- **Cause:** A new cluster waited for the import of 0.2.0's documents, like an upgraded one.
- **Fix:** Monitors that start without tables, at feature version 3 or later, begin with the import finished.
- **Test:** `DocumentTest.NewClusterImportsNoObject`.
- **Cost:** None.
