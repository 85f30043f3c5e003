// picket-rados-bench: `picket bench` for a Ceph pool, so that both systems get the same requests,
// the same verification and the same accounting. It supports whole-object gets, puts and deletes.
#include <fmt/format.h>
#include <rados/librados.h>

#include <CLI/CLI.hpp>
#include <boost/asio/post.hpp>
#include <system_error>

#include "bench/asio_backend.h"
#include "bench/bench_command.h"
#include "bench/payload.h"

namespace picket::bench {
namespace {

constexpr uint64_t kMaxCinderlaneBytes = uint64_t{16} << 10;

Status make_status(int result, StatusCode code, std::string_view action) {
  if (result >= 0) return {};
  return {code, fmt::format("{}: {}", action, std::generic_category().message(-result))};
}

class RadosBackend final : public AsioBackend {
 public:
  explicit RadosBackend(const BenchOptions& options)
      : config_path_(options.config_path),
        // One byte more than any object, so that an object that is too long fails verification.
        read_bytes_(
            1 + (options.workload == "cinderlane" ? kMaxCinderlaneBytes : options.object_bytes)) {}
  RadosBackend(const RadosBackend&) = delete;
  RadosBackend& operator=(const RadosBackend&) = delete;
  ~RadosBackend() override {
    if (pool_ != nullptr) rados_ioctx_destroy(pool_);
    if (cluster_ != nullptr) rados_shutdown(cluster_);
  }

  void connect(StatusCallback done) override {
    int result = rados_create(&cluster_, nullptr);
    if (result >= 0) result = rados_conf_read_file(cluster_, config_path_.c_str());
    if (result >= 0) result = rados_connect(cluster_);
    if (result >= 0) result = rados_ioctx_create(cluster_, kBucket, &pool_);
    done(make_status(result, StatusCode::kUnavailable, "cannot open the pool \"bench\""));
  }

  void start_call(Call& call) override {
    auto* operation = new Operation{this, &call};
    rados_completion_t completion = nullptr;
    int result = rados_aio_create_completion2(operation, on_completion, &completion);
    if (result >= 0) result = submit_operation(*operation, completion);
    if (result < 0) {
      if (completion != nullptr) rados_aio_release(completion);
      post_result(operation, result);
    }
  }

 private:
  struct Operation {
    RadosBackend* backend = nullptr;
    Call* call = nullptr;
    std::shared_ptr<char[]> read_buffer;
  };

  int submit_operation(Operation& operation, rados_completion_t completion) {
    const Call& call = *operation.call;
    const char* key = call.request.key.c_str();
    switch (call.request.kind) {
      case RequestKind::kPut:
        return rados_aio_write_full(pool_, key, completion, call.body.data(), call.body.size());
      case RequestKind::kDelete:
        return rados_aio_remove(pool_, key, completion);
      case RequestKind::kGet:
        operation.read_buffer = std::make_shared_for_overwrite<char[]>(read_bytes_);
        return rados_aio_read(pool_, key, completion, operation.read_buffer.get(), read_bytes_, 0);
      default:
        return -EOPNOTSUPP;
    }
  }

  // Runs on a thread of librados.
  static void on_completion(rados_completion_t completion, void* argument) {
    const int result = rados_aio_get_return_value(completion);
    rados_aio_release(completion);
    post_result(static_cast<Operation*>(argument), result);
  }

  static void post_result(Operation* operation, int result) {
    boost::asio::post(operation->backend->get_context(),
                      [owned = std::unique_ptr<Operation>(operation), result] {
                        owned->call->finish(make_response(*owned, result));
                      });
  }

  static Response make_response(const Operation& operation, int result) {
    const RequestKind kind = operation.call->request.kind;
    if (result == -ENOENT && kind == RequestKind::kDelete) return {};
    Response response{
        make_status(result, result == -ENOENT ? StatusCode::kNotFound : StatusCode::kOutcomeUnknown,
                    "librados")};
    if (result >= 0 && kind == RequestKind::kGet) {
      response.object_size = result;
      response.body = {operation.read_buffer, {operation.read_buffer.get(), response.object_size}};
    }
    return response;
  }

  std::string config_path_;
  uint64_t read_bytes_;
  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
};

Result<std::unique_ptr<Backend>> create_rados_backend(const BenchOptions& options) {
  if (!options.trace_directory.empty() || options.list_rate > 0 ||
      options.object_bytes < kMinUntaggedBytes) {
    return Status(
        StatusCode::kInvalidArgument,
        "the librados driver supports neither --trace, --list-rate nor a --size below 16");
  }
  return std::unique_ptr<Backend>(std::make_unique<RadosBackend>(options));
}

}  // namespace
}  // namespace picket::bench

int main(int argc, char** argv) {
  CLI::App app("Generate load on the Ceph pool \"bench\", verify every answer and measure latency");
  int exit_code = 0;
  auto& options =
      picket::bench::configure_bench_command(app, picket::bench::create_rados_backend, exit_code);
  app.add_option("--config", options.config_path, "ceph.conf")->required();
  CLI11_PARSE(app, argc, argv);
  return exit_code;
}
