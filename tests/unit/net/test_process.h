// An event loop on its own thread that records what it receives, and raw sockets to test it with.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "net/event_loop.h"
#include "net/frame.h"
#include "net/handshake.h"
#include "net/socket.h"
#include "proto/envelope.pb.h"

namespace picket {

inline constexpr std::string_view kTestSecret = "a secret for tests";

template <class Predicate>
[[nodiscard]] bool wait_until(const Predicate& predicate) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directories(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& name) const { return path_ + "/" + name; }
  [[nodiscard]] std::string write_file(const std::string& name, const std::string& content) const {
    std::ofstream(get_path(name)) << content;
    return get_path(name);
  }

 private:
  std::string path_ = testing::TempDir() + "picket-" + generate_cluster_secret().substr(0, 16);
};

class MetricMap : public MetricSink {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   std::string_view labels) override {
    add_gauge(name, help, value, labels);
  }
  void add_gauge(std::string_view name, std::string_view /*help*/, double value,
                 std::string_view /*labels*/) override {
    values[std::string(name)] += value;
  }

  std::map<std::string, double> values;
};

inline proto::Envelope make_envelope(uint64_t tag) {
  proto::Envelope envelope;
  envelope.mutable_client_request()->set_tag(tag);
  return envelope;
}

inline std::string make_pattern(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index)
    bytes[index] = static_cast<char>((index + size) % 251);
  return bytes;
}

inline std::string take_bytes(SendQueue& queue) {
  std::string bytes;
  for (iovec range{}; queue.get_ranges({&range, 1}) == 1; queue.consume_bytes(range.iov_len)) {
    bytes.append(static_cast<const char*>(range.iov_base), range.iov_len);
  }
  return bytes;
}

inline std::string encode_to_string(const proto::Envelope& envelope,
                                    const std::vector<Buffer>& bodies = {}) {
  size_t total_bytes = 0;
  SendQueue queue(total_bytes);
  EXPECT_TRUE(encode_frame(envelope, bodies, kServerFrameLimits, queue).ok());
  return take_bytes(queue);
}

inline Credential make_credential(CredentialRole role, std::string_view secret = kTestSecret) {
  return *Credential::parse(derive_credential(secret, role));
}

inline EventLoopOptions make_options(CredentialRole role, uint64_t id = 0) {
  const bool is_server = role == CredentialRole::kNode || role == CredentialRole::kMonitor;
  return {derive_credential(kTestSecret, role), id, is_server ? "127.0.0.1:0" : "", {}};
}

class TestProcess : public MessageHandler {
 public:
  struct Message {
    Endpoint sender;
    uint64_t tag = 0;
    std::vector<Buffer> bodies;
  };

  explicit TestProcess(const EventLoopOptions& options)
      : loop_(*EventLoop::create(options)),
        address_(loop_->get_listen_address()),
        endpoint_{
            loop_->get_credential_role() == CredentialRole::kMonitor ? Role::kMonitor : Role::kNode,
            options.server_id} {
    loop_->set_handler(this);
    thread_ = std::jthread([this] { EXPECT_TRUE(loop_->run().ok()); });
  }
  TestProcess(const TestProcess&) = delete;
  TestProcess& operator=(const TestProcess&) = delete;
  ~TestProcess() override {
    loop_->post([this] { loop_->stop(""); });
  }

  template <class Function>
  auto run_on_loop(Function function) {
    const auto task =
        std::make_shared<std::packaged_task<decltype(function(*loop_))(EventLoop&)>>(function);
    auto result = task->get_future();
    loop_->post([this, task] { (*task)(*loop_); });
    return result.get();
  }

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] Endpoint get_endpoint() const { return endpoint_; }
  void set_address(const Endpoint& server, const std::string& address) {
    run_on_loop([&](EventLoop& loop) { loop.set_address(server, address); });
  }
  void send_message(const Endpoint& receiver, uint64_t tag, const std::vector<Buffer>& bodies = {},
                    Lane lane = Lane::kData) {
    run_on_loop([&](EventLoop& loop) { loop.send(receiver, lane, make_envelope(tag), bodies); });
  }
  void send_message(const TestProcess& server, uint64_t tag, const std::vector<Buffer>& bodies = {},
                    Lane lane = Lane::kData) {
    set_address(server.get_endpoint(), server.get_address());
    send_message(server.get_endpoint(), tag, bodies, lane);
  }

  std::vector<Message> get_messages() {
    return run_on_loop([this](EventLoop&) { return messages_; });
  }
  // Throws if fewer than `index` + 1 messages arrive.
  Message wait_for_message(size_t index) {
    EXPECT_TRUE(wait_until([&] { return get_messages().size() > index; }));
    return get_messages().at(index);
  }
  size_t count_losses(const Endpoint& peer, bool refused) {
    return run_on_loop([&](EventLoop&) { return loss_counts_[{peer, refused}]; });
  }
  void set_cluster_id(uint64_t cluster_id) {
    run_on_loop([&](EventLoop& loop) { loop.set_cluster_id(cluster_id); });
  }
  // Returns 0 if no peer was refused.
  uint64_t get_foreign_cluster_id() {
    return run_on_loop([this](EventLoop&) { return foreign_cluster_id_; });
  }
  BulkProgress get_bulk_progress(const Endpoint& peer) {
    return run_on_loop([&](EventLoop& loop) { return loop.get_bulk_progress(peer); });
  }
  Status wait_for_connect_error() {
    const auto get_error = [this] {
      return run_on_loop(std::mem_fn(&EventLoop::get_last_connect_error));
    };
    EXPECT_TRUE(wait_until([&] { return !get_error().ok(); }));
    return get_error();
  }
  double get_metric(const std::string& name) {
    MetricMap metrics;
    run_on_loop([&](EventLoop& loop) { loop.collect_metrics(metrics); });
    return metrics.values.at(name);
  }

 private:
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    messages_.push_back({sender, envelope.client_request().tag(), {bodies.begin(), bodies.end()}});
  }
  void on_connection_lost(const Endpoint& peer, bool refused) override {
    ++loss_counts_[{peer, refused}];
  }
  void on_foreign_peer(const Endpoint& /*peer*/, uint64_t peer_cluster_id) override {
    foreign_cluster_id_ = peer_cluster_id;
  }

  std::unique_ptr<EventLoop> loop_;
  std::string address_;
  Endpoint endpoint_;
  std::vector<Message> messages_;
  std::map<std::pair<Endpoint, bool>, size_t> loss_counts_;
  uint64_t foreign_cluster_id_ = 0;
  std::jthread thread_;
};

// A blocking connection to a server of the test.
class RawConnection {
 public:
  explicit RawConnection(const std::string& address) {
    const SocketAddress target = resolve_address(address, NameLookup::kNumericOnly)->front();
    socket_ = Descriptor(socket(target.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(connect(socket_.get(), target.get_pointer(), target.size), 0);
  }

  void send_bytes(std::string_view bytes) {
    send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  // Returns an empty string once the server has closed the connection, and fails after 30 s.
  std::string receive_bytes() {
    pollfd request{socket_.get(), POLLIN, 0};
    EXPECT_EQ(poll(&request, 1, 30'000), 1);
    std::string bytes(65536, '\0');
    bytes.resize(static_cast<size_t>(
        std::max<ssize_t>(recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0)));
    return bytes;
  }
  std::string receive_until_closed() {
    std::string all;
    for (std::string bytes = receive_bytes(); !bytes.empty(); bytes = receive_bytes()) all += bytes;
    return all;
  }
  void authenticate_as(Identity own, Identity server, Lane lane = Lane::kData) {
    Handshake handshake(make_credential(own.role), own.id, server, lane, introduction);
    std::string output;
    handshake.start_exchange("", output);
    while (!handshake.is_complete()) {
      send_bytes(std::exchange(output, ""));
      const std::string bytes = receive_bytes();
      std::string_view input = bytes;
      ASSERT_FALSE(input.empty());
      ASSERT_TRUE(handshake.consume_input(input, output).ok());
    }
    send_bytes(output);
  }

  Introduction introduction;

 private:
  Descriptor socket_;
};

}  // namespace picket
