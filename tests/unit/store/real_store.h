// A store on the real disk and RocksDB, in a temporary directory.
#pragma once

#include <filesystem>

#include "disk/file_disk.h"
#include "net/event_loop.h"
#include "store/index/rocksdb_index.h"
#include "unit/store/simulated_store.h"

namespace picket::test {

class RealStore {
 public:
  RealStore() {
    std::string pattern = std::filesystem::temp_directory_path() / "picket-store-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw std::runtime_error("cannot create " + pattern);
    root_ = pattern;
    directory = root_ / "data";
    disk_settings.marker_file = root_ / "marker";
    settings.min_segment_bytes = settings.max_segment_bytes = 64 << 10;
  }
  RealStore(const RealStore&) = delete;
  RealStore& operator=(const RealStore&) = delete;
  ~RealStore() {
    close();
    std::filesystem::remove_all(root_);
  }

  // Drops what is not flushed, as a crash does.
  void close() {
    if (store) run_loop([](const auto& done) { done(); });
    store.reset();
    disk_.reset();
    body_disk_.reset();
    loop_.reset();
  }

  RecoveredState restart() {
    close();
    loop_ = *EventLoop::create({});
    disk_ = *FileDisk::open(*loop_, directory, disk_settings);
    if (has_body_directory)
      body_disk_ = *FileDisk::open(*loop_, directory / "bodies",
                                   {.use_io_uring = disk_settings.use_io_uring});
    auto opened = open_store(*loop_, *disk_, create_rocksdb_index(directory, settings), settings,
                             {body_disk_.get(), NodeId{2}});
    if (!opened.ok()) throw std::runtime_error(opened.status().message());
    store = std::move(*opened);
    return store->start({[this] {
      if (store->get_durable_position() >= awaited_position_) {
        awaited_position_ = UINT64_MAX;
        loop_->stop("");
      }
    }});
  }

  // Runs until `start` calls its argument.
  template <class Start>
  void run_loop(Start start) {
    loop_->defer([&] { start([this] { loop_->stop(""); }); });
    const Status status = loop_->run();
    if (!status.ok()) throw std::runtime_error(status.message());
  }

  void run_for(Duration duration) {
    run_loop([&](auto done) { loop_->start_timer(duration, done); });
  }

  void wait_for_position(StorePosition position) {
    awaited_position_ = position;
    run_loop([](const auto&) {});
  }

  template <class T, class Start>
  T wait_for_result(Start start) {
    std::optional<Result<T>> result;
    run_loop([&](auto done) {
      start([&, done](Result<T> value) {
        result.emplace(std::move(value));
        done();
      });
    });
    if (!result->ok()) throw std::runtime_error(result->status().message());
    return std::move(**result);
  }

  ReadResult read_object(GroupId group, const std::string& key) {
    return wait_for_result<ReadResult>([&](auto done) { store->read(group, key, true, {}, done); });
  }

  std::filesystem::path directory;
  bool has_body_directory = false;  // Of node 2, in `directory`.
  DiskSettings disk_settings;
  StoreSettings settings;
  std::unique_ptr<Store> store;

 private:
  std::filesystem::path root_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<FileDisk> disk_;
  std::unique_ptr<FileDisk> body_disk_;
  StorePosition awaited_position_ = UINT64_MAX;
};

}  // namespace picket::test
