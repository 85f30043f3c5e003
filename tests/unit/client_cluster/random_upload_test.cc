// Clients replace, delete and read a few large objects while nodes, reclaimers and clients fail.
#include "simulation/cluster/convergence.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr size_t kKeyCount = 4;

class RandomUploadTest : public testing::WithParamInterface<uint64_t>, public ClusterTest {
 protected:
  RandomUploadTest() : ClusterTest({.seed = GetParam()}) {
    if (GetParam() % 4 == 0) test_hooks.weakened_rule = "unindexed_upload";
  }

  uint64_t draw(uint64_t bound) { return world.get_random().draw_bits() % bound; }

  // The etag is the seed of the body.
  static void expect_whole_version(const Object& object) {
    EXPECT_EQ(object.body.view(), make_body(object.info.size, std::stoull(object.info.etag)));
  }

  static void start_multipart(ClientCore& core, const std::string& key, const std::string& body,
                              const WriteOptions& options) {
    core.create_upload(sim::kBucket, key, {}, [=, &core](const Result<UploadInfo>& info) {
      if (!info.ok()) return;
      const UploadRef upload{sim::kBucket, key, info->upload_id};
      // Part 2 is not used, and races with the completion.
      for (const uint32_t number : {1, 2}) {
        const auto writer = core.open_part_writer(upload, number);
        writer->write(Buffer::copy_from(body), [=, &core](const Status&) {
          writer->commit({}, [=, &core](const Result<Version>& version) {
            if (!version.ok() || number == 2) return;
            core.complete_upload(upload, {{1, *version}}, options, [](const auto&) {});
          });
        });
      }
    });
  }

  void start_operation(ClientCore& core) {
    const std::string key = std::to_string(draw(kKeyCount));
    const uint64_t seed = draw(1'000'000);
    const std::string body = make_body(kChunkBytes + 1 + draw(500), seed);
    const WriteOptions options{.if_absent = draw(5) == 0, .etag = std::to_string(seed)};
    switch (draw(8)) {
      case 0:
        return core.remove(sim::kBucket, key, {}, [](const Status&) {});
      case 1:
      case 2:
        return core.put(sim::kBucket, key, Buffer::copy_from(body), options, [](const auto&) {});
      case 3:
      case 4:
        return start_multipart(core, key, body, options);
      default:
        return core.get(sim::kBucket, key, {}, [this](const Result<Object>& object) {
          if (object.ok()) expect_whole_version(*object);
          read_count += object.ok() ? 1 : 0;
        });
    }
  }

  void inject_fault(sim::SimulatedClient*& client) {
    sim::NodeServer& node = cluster.get_nodes()[draw(cluster.get_nodes().size())];
    switch (draw(4)) {
      case 0:
        node.kill();
        world.schedule(draw(5000) * 1ms, [&node] { node.start(); });
        break;
      case 1:
        node.pause();
        world.schedule(draw(15'000) * 1ms, [&node] { node.resume(); });
        break;
      case 2:
        return restart_reclaimer(to_number(node.get_id()));
      default:
        // The old client stops in the middle of its calls, and may resume long after its lease.
        client->get_process().pause();
        if (draw(2) == 0) {
          world.schedule(draw(90) * 1s, [client] { client->get_process().resume(); });
        }
        client = &cluster.add_client();
    }
  }

  size_t read_count = 0;
};

TEST_P(RandomUploadTest, ReadsAreWholeAndNoChunkLeaks) {
  cluster.get_network().conditions.loss_probability = 0.002;
  cluster.get_network().conditions.reorder_probability = 0.02;
  sim::SimulatedClient* client = &cluster.add_client();
  for (int step = 0; step < 300; ++step) {
    start_operation(client->get_core());
    world.run_for(draw(8000) * 1us);
    if (draw(10) == 0) inject_fault(client);
    world.run_for(draw(1000) * 1ms);
  }
  world.run_for(100s);
  sim::end_faults(cluster);
  ASSERT_TRUE(cluster.wait_until_clean());
  wait_for_reclaim();
  EXPECT_GT(read_count, 10);
  size_t chunk_count = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    const Result<Object> object = calls->get(std::to_string(key));
    if (object.status().code() == StatusCode::kNotFound) continue;
    ASSERT_TRUE(object.ok()) << object.status().message();
    expect_whole_version(*object);
    chunk_count += (object->info.size + kChunkBytes - 1) / kChunkBytes;
  }
  EXPECT_EQ(count_internal_records(), chunk_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUploadTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace picket
