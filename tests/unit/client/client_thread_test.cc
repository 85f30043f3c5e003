// The queue of calls in front of a client's thread.
#include <gtest/gtest.h>

#include <future>

#include "client/threaded_client.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The monitor sends no map, so every call that starts fails at its timeout.
TEST(ClientThread, FullQueueDelaysItsCallerWithoutADeadlock) {
  const TestProcess monitor(make_options(CredentialRole::kMonitor));
  const TemporaryDirectory directory;
  const std::string credential_path =
      directory.write_file("credential", derive_credential(kTestSecret, CredentialRole::kClient));
  std::filesystem::permissions(credential_path, std::filesystem::perms::owner_read);
  const std::string config_path = directory.write_file(
      "client.toml", "monitors = ['" + monitor.get_address() +
                         "']\ncredential_file = 'credential'\nclient_request_timeout_ms = 100\n");
  auto client = *ThreadedClient::start({.config_path = config_path}, /*wait_for_map=*/false);

  const std::thread::id caller_id = std::this_thread::get_id();
  int callback_count = 0;
  // The second round shows that the limit applies again once the queue has drained.
  for (int round = 0; round < 2; ++round) {
    std::promise<void> resumed;
    client->post([future = resumed.get_future().share()](ClientCore&) { future.wait(); });
    const auto start_time = std::chrono::steady_clock::now();
    for (int index = 0; index < 2000; ++index) {
      client->stat("bucket", "key", [&](const Result<ObjectInfo>&) {
        EXPECT_NE(std::this_thread::get_id(), caller_id);
        ++callback_count;
      });
    }
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, 250ms);
    resumed.set_value();
    client->copy_map();  // Returns after the calls have started.
  }
  client.reset();
  EXPECT_EQ(callback_count, 4000);
}

}  // namespace
}  // namespace picket
