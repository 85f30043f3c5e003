# A multipart copy with 256 metadata entries and a tag never reached a Picket destination

A model tester of release 0.5.0 got `MetadataTooLarge`, because the destination keeps an upload's tags in one more entry. The gateway counted only bytes. Near the limit of entries, it now sends the tags in a second request.

Test: `test_multipart_object_with_the_most_metadata_keeps_its_tags`.
