// The event loop of the backends that do not use Picket's.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <optional>

#include "bench/backend.h"

namespace picket::bench {

class AsioBackend : public Backend {
 public:
  void run() override {
    const auto work = boost::asio::make_work_guard(context_);
    context_.restart();
    context_.run();
  }
  void stop() override { context_.stop(); }
  void start_timer(std::chrono::nanoseconds delay, std::function<void()> callback) override {
    auto timer = std::make_shared<boost::asio::steady_timer>(context_, delay);
    timer->async_wait([timer, callback = std::move(callback)](auto /*error*/) { callback(); });
  }
  void run_in_background(std::function<void()> work, std::function<void()> done) override {
    if (!background_thread_) background_thread_.emplace(1);
    boost::asio::post(*background_thread_, [this, work = std::move(work), done = std::move(done)] {
      work();
      boost::asio::post(context_, done);
    });
  }

 protected:
  boost::asio::io_context& get_context() { return context_; }

 private:
  boost::asio::io_context context_{1};
  std::optional<boost::asio::thread_pool> background_thread_;
};

}  // namespace picket::bench
