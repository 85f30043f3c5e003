// A client changes the versions and tags of a few keys under lifecycle rules, while expirers, nodes
// and clocks fail and groups split. Every change that the client did not make must be due.
//
// PICKET_LIFECYCLE_SEEDS sets the number of seeds.
#include <ranges>

#include "unit/gateway_cluster/lifecycle_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kKeyCount = 6;
constexpr int kStepCount = 60;

struct KeyModel {
  std::string key;
  std::vector<ObjectInfo> versions;  // As last listed.
  // By version: no later than when it last became current, or noncurrent.
  std::map<Version, Duration> state_times;
  Duration listing_time{};  // When that listing began.
};

// What the client did to a key since its last listing.
struct ClientChange {
  std::optional<Version> added_version;
  std::optional<Version> removed_version;
  std::optional<Version> tagged_version;  // It got the rule's tag.
  bool has_replaced_current = false;
};

class RandomLifecycleTest : public testing::WithParamInterface<uint64_t>, public LifecycleTest {
 protected:
  RandomLifecycleTest() : LifecycleTest(GetParam()) {}

  uint64_t draw(uint64_t bound) { return world.get_random().draw_bits() % bound; }

  void store_test_rules() {
    store_rules(
        {{.prefix = "tmp/",
          .is_enabled = true,
          .ages = {.object_days = 1},
          .tags = tags,
          .has_conjunction = true},
         {.is_enabled = true,
          .ages = {
              .noncurrent_days = 1, .retained_count = retained_count, .expires_markers = true}}});
  }

  void inject_fault() {
    const size_t node = draw(expirers.size());
    sim::Host& host = expirers[node]->get_host();
    switch (draw(11)) {
      case 0:
        former_expirers.push_back(expirers[node]);
        return restart_expirer(node);
      case 1:
        if (!expirers[node]->get_process().is_paused()) expirers[node]->get_process().freeze();
        return;
      case 2:
        for (sim::SimulatedClient* expirer : former_expirers) expirer->get_process().resume();
        return resume_expirers();
      case 3:
        return jump_monotonic_clock(host, 11s + draw(300) * 1s);
      case 4:
        return host.set_clock_drift(draw(2) == 0 ? 10'000 : -10'000);
      case 5:
        cluster.get_nodes()[node].get_host().wall_clock_offset = draw(2000) * 1h - 1000h;
        host.wall_clock_offset = draw(2000) * 1h - 1000h;
        return;
      case 6:
        return hold_deletes();
      case 7:
        return release_deletes();
      case 8:
        if (const auto count = static_cast<uint32_t>(cluster.get_map().groups.size()); count < 20) {
          std::ignore = cluster.get_admin().run_command(sim::make_split_command(count + 4, true));
        }
        return;
      default:
        return fail_server();
    }
  }

  // One server at a time.
  void fail_server() {
    if (failed_server != nullptr) {
      failed_server->resume();
      std::exchange(failed_server, nullptr)->start();
      return;
    }
    const std::vector<sim::Server*> servers = cluster.get_servers();
    failed_server = servers[draw(servers.size())];
    const std::array faults{&sim::Server::kill, &sim::Server::cut_power, &sim::Server::freeze};
    (failed_server->*faults.at(draw(faults.size())))();
  }

  Result<WriteInfo> put_object(const std::string& key, const Tags& object_tags) {
    return finish_call(world, version_calls->start_put_version(key, "body", object_tags));
  }

  // Returns nothing if the outcome is unknown.
  std::optional<ClientChange> change_key(const KeyModel& model) {
    const ObjectInfo* target =
        model.versions.empty() ? nullptr : &model.versions[draw(model.versions.size())];
    const uint64_t kind = target == nullptr ? 0 : draw(8);
    const Tags new_tags = draw(3) == 0 ? Tags() : tags;
    const Result<WriteInfo> result =
        kind < 3    ? put_object(model.key, new_tags)
        : kind == 3 ? version_calls->remove_current(model.key)
        : kind < 6 && is_versioned
            ? version_calls->remove_version(model.key, target->version_id)
            : version_calls->set_tags(model.key, target->version_id, new_tags);
    if (result.status().code() == StatusCode::kOutcomeUnknown) return std::nullopt;
    if (!result.ok()) return ClientChange();
    if (kind <= 3) return ClientChange{.added_version = *result, .has_replaced_current = true};
    if (kind < 6 && is_versioned) return ClientChange{.removed_version = target->version};
    return new_tags.empty() ? ClientChange() : ClientChange{.tagged_version = target->version};
  }

  static const ObjectInfo* find_version(const std::vector<ObjectInfo>& versions, Version version) {
    const auto found = std::ranges::find(versions, version, &ObjectInfo::version);
    return found == versions.end() ? nullptr : &*found;
  }

  void expect_age(const KeyModel& model, const ObjectInfo& info) {
    EXPECT_GE(world.get_time() - model.state_times.at(info.version), kDay) << model.key;
    ++expiry_count;
  }

  void check_expired_current_object(const KeyModel& model, const ClientChange& change) {
    ASSERT_FALSE(model.versions.empty() || model.versions[0].is_delete_marker) << model.key;
    const ObjectInfo& current = model.versions[0];
    EXPECT_TRUE(current.tags == tags || change.tagged_version == current.version) << model.key;
    expect_age(model, current);
  }

  void check_versions(const KeyModel& model, const std::vector<ObjectInfo>& versions,
                      const ClientChange& change) {
    uint32_t newer_count = change.has_replaced_current ? 1 : 0;
    for (const ObjectInfo& info : model.versions) {
      const bool is_current = &info == model.versions.data();
      if (find_version(versions, info.version) == nullptr &&
          change.removed_version != info.version) {
        if (!is_versioned) {
          if (!change.has_replaced_current) check_expired_current_object(model, change);
        } else if (info.is_delete_marker) {
          EXPECT_TRUE(std::ranges::none_of(versions, [&](const ObjectInfo& other) {
            return !other.is_delete_marker && other.version < info.version;
          })) << model.key;
        } else {
          EXPECT_FALSE(is_current) << model.key;
          // The expiry of the current object may have made that one noncurrent too.
          const bool has_new_marker = !versions.empty() && versions[0].is_delete_marker &&
                                      find_version(model.versions, versions[0].version) == nullptr;
          EXPECT_GE(newer_count + (has_new_marker ? 1 : 0), retained_count) << model.key;
          expect_age(model, info);
        }
      }
      if (!is_current && !info.is_delete_marker) ++newer_count;
    }
    const auto is_expiry_marker = [&](const ObjectInfo& info) {
      return info.is_delete_marker && info.version != change.added_version &&
             find_version(model.versions, info.version) == nullptr;
    };
    const auto marker_count = std::ranges::count_if(versions, is_expiry_marker);
    EXPECT_LE(marker_count, 1) << model.key;
    if (marker_count != 0) check_expired_current_object(model, change);
  }

  // Leaves a key whose changes are unknown, or were not observed for so long that several expiries
  // may have followed each other.
  void observe_key(KeyModel& model, const std::optional<ClientChange>& change) {
    const Duration listing_time = world.get_time();
    const Result<VersionPage> page =
        version_calls->list_versions({.prefix = model.key, .is_whole_key = true});
    if (!change || !page.ok() || world.get_time() - model.listing_time >= kDay) {
      model = make_model();
      return;
    }
    check_versions(model, page->versions, *change);
    for (const ObjectInfo& info : page->versions) {
      const ObjectInfo* former = find_version(model.versions, info.version);
      if (former == nullptr ||
          (former == model.versions.data()) != (&info == page->versions.data())) {
        model.state_times[info.version] = model.listing_time;
      }
    }
    model.versions = page->versions;
    model.listing_time = listing_time;
  }

  KeyModel make_model() {
    return {.key = fmt::format("tmp/{}", key_count++), .listing_time = world.get_time()};
  }

  void observe_keys_after(Duration delay) {
    world.run_for(delay);
    for (KeyModel& model : models) observe_key(model, ClientChange());
  }

  const Tags tags{{"class", "temporary"}};
  const bool is_versioned = GetParam() % 4 != 0;
  const uint32_t retained_count = GetParam() % 3;
  std::vector<KeyModel> models;
  size_t key_count = 0;
  size_t expiry_count = 0;
  std::vector<sim::SimulatedClient*> former_expirers;
  sim::Server* failed_server = nullptr;
};

TEST_P(RandomLifecycleTest, NothingExpiresEarlyAndEverythingExpiresInTheEnd) {
  if (is_versioned) {
    ASSERT_TRUE(version_calls->set_versioning(Versioning::kEnabled).ok());
  }
  store_test_rules();
  while (models.size() < kKeyCount) models.push_back(make_model());
  for (int step = 0; step < kStepCount; ++step) {
    if (draw(2) == 0) inject_fault();
    KeyModel& model = models[draw(1 + draw(kKeyCount))];
    observe_key(model, change_key(model));
    observe_keys_after(draw(6000) * 1ms);
  }
  if (failed_server != nullptr) fail_server();
  release_deletes();
  resume_expirers();
  ASSERT_TRUE(cluster.wait_until_clean());
  models.push_back(make_model());
  observe_key(models.back(), ClientChange{.added_version = *put_object(models.back().key, tags)});
  for (sim::SimulatedClient* expirer : former_expirers) expirer->get_process().pause();
  for (int step = 0; step < 16; ++step) observe_keys_after(kMaxLateness);
  EXPECT_GT(expiry_count, 0);
  for (const KeyModel& model : models) {
    if (model.versions.empty()) continue;
    const ObjectInfo& current = model.versions[0];
    EXPECT_TRUE(current.is_delete_marker ? model.versions.size() > 1 : current.tags.empty());
    EXPECT_LE(std::ranges::count(model.versions | std::views::drop(1), false,
                                 &ObjectInfo::is_delete_marker),
              retained_count);
  }
  EXPECT_THAT(cluster.find_violations(), testing::IsEmpty());
}

uint64_t get_seed_count() {
  const char* count = std::getenv("PICKET_LIFECYCLE_SEEDS");
  return count == nullptr ? 16 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLifecycleTest,
                         testing::Range<uint64_t>(1, 1 + get_seed_count()));

}  // namespace
}  // namespace picket::gateway
