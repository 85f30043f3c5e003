// S32: nodes that start with an empty data directory beside an intact body directory.
#include <gtest/gtest-spi.h>

#include "map/members.h"
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kPhotoBytes = 140'000;
constexpr Duration kEraseTime = 40s;

enum class Pressure : uint8_t { kDeadline, kSpace };

class EmptyDataDirectories : public ErasureScenario, public testing::WithParamInterface<Pressure> {
 protected:
  void start_with_photos(std::vector<uint32_t> node_racks, uint64_t group_count, size_t count) {
    options.node_racks = std::move(node_racks);
    options.group_count = group_count;
    options.body_directory_mask = UINT64_MAX;
    options.settings["client_cache_bytes"] = "0";
    options.settings["store_max_segment_bytes"] = "524288";
    options.settings["store_reserve_bytes"] = "0";
    if (GetParam() == Pressure::kDeadline) {
      options.settings["store_erase_time_ms"] = std::to_string(kEraseTime / 1ms);
    }
    start_cluster(options);
    // Otherwise a lower capacity would lower a node's share.
    for (const NodeServer& node : cluster->get_nodes())
      change_node(node, proto::NODE_SET_WEIGHT, 1);
    values = put_objects("photo", count, kPhotoBytes);
    run_for(2s);
  }

  // Returns at least three holders of 2+2 that are no members.
  std::vector<NodeServer*> start_with_outside_holders() {
    start_with_photos({0, 1, 2, 3, 4, 5, 6, 7}, 1, 30);
    set_erasure_code("2+2");
    wait_until([&] { return count_rows(proto::CODING_CODED) == values.size(); });
    wait_until_settled();
    run_for(kEraseTime);
    std::vector<NodeServer*> nodes;
    for (const Member holder : get_set().holders) {
      if (!contains_node(get_record().members, holder.node)) {
        nodes.push_back(&cluster->get_node(holder.node));
      }
    }
    EXPECT_GE(nodes.size(), 3);
    return nodes;
  }

  // Stops `node`, and returns its previous image.
  static ServerImage empty_data_directory(NodeServer& node) {
    node.kill();
    ServerImage image = node.save_image();
    node.restore_image({.body_files = image.body_files});
    SimulatedDisk& disk = node.get_body_disk();
    if (GetParam() == Pressure::kSpace) disk.conditions.capacity_bytes = disk.get_used_bytes();
    return image;
  }

  // Stops `node`, which keeps its present body directory.
  static void restore_data_directory(NodeServer& node, ServerImage image) {
    node.kill();
    image.body_files = node.get_body_disk().get_image();
    node.restore_image(std::move(image));
    node.get_body_disk().conditions = {};
  }

  // Counts the files of `image` that have bodies, and are still in the body directory of `node`.
  static size_t count_old_files(const NodeServer& node, const ServerImage& image) {
    const DiskImage files = node.get_body_disk().get_image();
    return std::ranges::count_if(image.body_files, [&](const auto& file) {
      return file.first.starts_with("extents-") && file.second.size != 0 &&
             files.contains(file.first);
    });
  }

  void run_without_data_directories(
      const std::vector<NodeServer*>& nodes, const std::function<void()>& on_stopped = [] {}) {
    std::map<NodeServer*, ServerImage> images;
    std::map<NodeServer*, size_t> file_counts;
    for (NodeServer* node : nodes) {
      images[node] = empty_data_directory(*node);
      file_counts[node] = count_old_files(*node, images[node]);
    }
    on_stopped();
    for (NodeServer* node : nodes) node->start();
    for (NodeServer* node : nodes) wait_until_booted(*node);
    run_for(kEraseTime);
    for (NodeServer* node : nodes) {
      node->kill();
      EXPECT_EQ(count_old_files(*node, images[node]), file_counts[node]);
      restore_data_directory(*node, images[node]);
    }
    for (NodeServer* node : nodes) node->start();
    wait_until_clean();
  }

  // Requires a refill, and then the erasure of the old files.
  void expect_refill(
      const std::map<NodeServer*, ServerImage>& images,
      const std::function<void()>& on_booted = [] {}) {
    for (const auto& [node, image] : images) {
      ASSERT_NE(count_old_files(*node, image), 0);
      node->get_body_disk().conditions.capacity_bytes =
          node->get_body_disk().get_used_bytes() * 3 / 2;
      node->start();
      wait_until_booted(*node);
    }
    on_booted();
    wait_until_settled();
    expect_values(values);
    if (GetParam() != Pressure::kDeadline) return;
    run_for(kEraseTime / 2);
    for (const auto& [node, image] : images) EXPECT_EQ(count_old_files(*node, image), 0);
  }
};

// The three nodes also receive other groups, which are complete and need space.
TEST_P(EmptyDataDirectories, KeepTheLastReplicas) {
  start_with_photos({0, 1, 2, 0, 1, 2, 0, 1, 2}, 32, 200);
  run_without_data_directories({p, b, c});
  expect_values(values);
}

// The group stays active and complete, because its members keep their data directories.
TEST_P(EmptyDataDirectories, KeepTheLastFragments) {
  const std::vector<NodeServer*> nodes = start_with_outside_holders();
  // Without a role, they have no table that lacks a fragment, and take none from the old files
  // (S33).
  run_without_data_directories(nodes, [&] {
    for (NodeServer* node : nodes) change_node(*node, proto::NODE_MARK_OUT);
  });
  wait_until_settled();
  expect_values(values);
}

// They may take their fragments from the old files and pass them on, so those files may go.
TEST_P(EmptyDataDirectories, LoseNoFragmentIfTheyAreMarkedOutAfterTheirBoot) {
  const std::vector<NodeServer*> nodes = start_with_outside_holders();
  std::vector<ServerImage> images;
  images.reserve(nodes.size());
  for (NodeServer* node : nodes) images.push_back(empty_data_directory(*node));
  for (NodeServer* node : nodes) node->start();
  for (NodeServer* node : nodes) wait_until_booted(*node);
  for (NodeServer* node : nodes) change_node(*node, proto::NODE_MARK_OUT);
  run_for(kEraseTime);
  for (size_t index = 0; index < nodes.size(); ++index) {
    restore_data_directory(*nodes[index], images[index]);
  }
  for (NodeServer* node : nodes) node->start();
  wait_until_settled();
  expect_values(values);
}

TEST_P(EmptyDataDirectories, OneReplicaIsRefilled) {
  start_with_photos({0, 1, 2}, 2, 150);
  expect_refill({{c, empty_data_directory(*c)}});
}

// The old files of C cannot hold the lost body, and the new bodies need space.
TEST_P(EmptyDataDirectories, KnownIssueOneLostBodyStopsNoRefill) {
  start_with_photos({0, 1, 2}, 2, 150);
  for (int index = 0; index < 75; ++index) remove_object("photo" + std::to_string(index));
  empty_data_directory(*c);
  put_objects("new", 10, kPhotoBytes);
  run_for(2s);
  const std::map<NodeServer*, DiskImage> images{{p, p->get_body_disk().get_image()},
                                                {b, b->get_body_disk().get_image()}};
  put_object("lost", kPhotoBytes);
  run_for(2s);
  for (const auto& [node, image] : images) {
    node->kill();
    node->get_body_disk().restore_image(image);
  }
  for (NodeServer* node : {p, b, c}) node->start();
  run_for(3min);
  const uint64_t missing_count = c->get_store().get_missing_body_count(kGroup) +
                                 c->get_store().get_missing_body_count(GroupId{1});
  if (GetParam() == Pressure::kSpace) {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missing_count, 1), "missing_count");
  } else {
    EXPECT_EQ(missing_count, 1);
  }
  remove_object("lost");
}

TEST_P(EmptyDataDirectories, TwoReplicasAreRefilledAfterAnAcceptedLoss) {
  start_with_photos({0, 1, 2}, 2, 150);
  expect_refill({{b, empty_data_directory(*b)}, {c, empty_data_directory(*c)}}, [&] {
    run_for(5s);
    proto::AdminRequest request;
    request.mutable_accept_loss()->set_all(true);
    ASSERT_TRUE(client->run_command(request).ok());
  });
}

TEST_P(EmptyDataDirectories, TwoHoldersAreRefilled) {
  start_with_photos({0, 1, 2, 3, 4, 5, 6, 7}, 1, 150);
  set_erasure_code("2+2");
  wait_until([&] { return count_rows(proto::CODING_CODED) == values.size(); }, 2min);
  wait_until_settled();
  std::map<NodeServer*, ServerImage> images;
  for (const Member holder : get_set().holders) {
    if (images.size() == 2 || contains_node(get_record().members, holder.node)) continue;
    NodeServer& node = cluster->get_node(holder.node);
    images[&node] = empty_data_directory(node);
  }
  ASSERT_EQ(images.size(), 2);
  expect_refill(images);
}

INSTANTIATE_TEST_SUITE_P(Pressures, EmptyDataDirectories,
                         testing::Values(Pressure::kDeadline, Pressure::kSpace));

}  // namespace
}  // namespace picket::sim
