// Nodes whose body directories are on hard disks (S30).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kPhotoBytes = 200'000;

class HardDisks : public Scenario {
 protected:
  void start_hard_disk_cluster(Duration seek_time = 8ms) {
    start_cluster({.settings = {{"store_cache_bytes", "0"},
                                {"client_cache_bytes", "0"},
                                {"store_max_segment_bytes", "8388608"}},
                   .body_directory_mask = UINT64_MAX});
    for (NodeServer* node : {p, b, c}) node->get_body_disk().conditions.seek_time = seek_time;
  }

  uint64_t count_operations() {
    uint64_t count = 0;
    for (NodeServer* node : {p, b, c}) count += node->get_body_disk().get_operation_count();
    return count;
  }

  // Returns the longest time of the thumbnails' puts and gets that run until `call` has finished.
  Duration measure_thumbnails_beside(const Call& call) {
    Duration longest_time{};
    while (!call.is_finished()) {
      const Duration start_time = get_time();
      const Value value = put_object("thumbnail");
      EXPECT_EQ(read_value("thumbnail"), value);
      longest_time = std::max(longest_time, get_time() - start_time);
    }
    EXPECT_TRUE(call.is_ok());
    return longest_time;
  }
};

TEST_F(HardDisks, ThumbnailsDoNotWaitForAPhotoOfTheirGroup) {
  start_hard_disk_cluster(40ms);
  put_object("first", kPhotoBytes);
  run_for(1s);
  EXPECT_LT(measure_thumbnails_beside(client->start_put("photo", {kPhotoBytes})), 10ms);
  run_for(1s);
  EXPECT_LT(measure_thumbnails_beside(client->start_get("photo")), 10ms);
}

TEST_F(HardDisks, OneHungBodyDeviceDelaysNoPut) {
  start_hard_disk_cluster();
  put_object("first", kPhotoBytes);
  for (NodeServer* node : {b, p}) {
    run_for(1s);
    node->get_body_disk().set_hung(true);
    const Duration start_time = get_time();
    EXPECT_LT(measure_thumbnails_beside(client->start_put("photo", {kPhotoBytes})), 10ms);
    EXPECT_LT(get_time() - start_time, 50ms);
    node->get_body_disk().set_hung(false);
  }
}

TEST_F(HardDisks, AGetOrARangeCostsOneOperationInTheCluster) {
  start_hard_disk_cluster();
  const std::map<std::string, Value> photos = put_objects("photo", 20, kPhotoBytes);
  // The client learns that replies are quick, so it would hedge every read of a photo.
  put_object("thumbnail");
  for (int count = 0; count < 200; ++count) read_value("thumbnail");
  for (const ByteRange range : {ByteRange{0, kPhotoBytes}, ByteRange{100'000, 1000}}) {
    const uint64_t start_count = count_operations();
    for (const auto& [key, value] : photos) {
      EXPECT_TRUE(client->wait_for(client->start_get(key, range)).is_ok());
    }
    EXPECT_EQ(count_operations() - start_count, photos.size());
  }
}

TEST_F(HardDisks, ADiskThatReturnsIsReadAndNotRefilled) {
  start_hard_disk_cluster();
  const std::map<std::string, Value> photos = put_objects("photo", 20, kPhotoBytes);
  run_for(2s);
  c->kill();
  ServerImage image = c->save_image();
  const DiskImage body_files = std::exchange(image.body_files, {});
  c->restore_image(image);
  cut_off({&c->get_host()});
  c->start();
  run_for(1s);
  c->kill();
  c->get_body_disk().restore_image(body_files);
  get_network().heal();
  const uint64_t written_bytes = c->get_body_disk().get_written_bytes();
  const uint64_t read_bytes = c->get_body_disk().get_read_bytes();
  c->start();
  wait_until_booted(*c);
  wait_until_clean();
  EXPECT_LT(c->get_body_disk().get_written_bytes() - written_bytes, kPhotoBytes);
  EXPECT_GT(c->get_body_disk().get_read_bytes() - read_bytes, photos.size() * kPhotoBytes);
}

TEST_F(HardDisks, TheLastBodiesSurviveTwoOldBodyDirectories) {
  start_hard_disk_cluster();
  put_objects("old", 3, kPhotoBytes);
  run_for(2s);
  const std::array old_files{p->get_body_disk().get_image(), b->get_body_disk().get_image()};
  const std::map<std::string, Value> photos = put_objects("new", 3, kPhotoBytes);
  run_for(2s);
  for (NodeServer* node : {p, b}) {
    node->cut_power();
    node->get_body_disk().restore_image(old_files.at(node == p ? 0 : 1));
    node->start();
  }
  wait_until_booted(*p);
  wait_until_booted(*b);
  wait_until_clean();
  c->wipe_disk();
  c->start();
  expect_values(photos);
}

TEST_F(HardDisks, OnlyAHardDiskThatIsReallySlowIsDemoted) {
  start_cluster({.node_racks = {0, 1, 2, 0, 1, 2},
                 .group_count = 12,
                 .settings = {{"store_cache_bytes", "0"}},
                 .body_directory_mask = 0b111});
  const auto run_load = [this](int count) {
    for (int index = 0; index < count; ++index) {
      client->start_put(fmt::format("photo{}", index % 50), {70'000});
      run_for(20ms);
    }
  };
  std::deque<NodeServer>& nodes = cluster->get_nodes();
  for (const size_t index : {0, 1, 2}) nodes[index].get_body_disk().conditions.seek_time = 25ms;
  for (int second = 0; second < 15; ++second) {
    run_load(50);
    ASSERT_EQ(std::ranges::count(cluster->get_map().nodes, true, &NodeRecord::slow), 0);
  }
  nodes[1].get_body_disk().conditions.seek_time = 300ms;
  run_load(500);
  EXPECT_TRUE(cluster->get_map().nodes[1].slow);
  EXPECT_EQ(std::ranges::count(cluster->get_map().nodes, true, &NodeRecord::slow), 1);
}

}  // namespace
}  // namespace picket::sim
