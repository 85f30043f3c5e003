// The S3 API, with path-style addressing.
//
// S3 has no request ids, so a write that may have taken effect is never sent again: its second
// application could overwrite a later write, and the history would blame the server.
#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "bench/asio_backend.h"
#include "bench/clock.h"
#include "bench/http_pool.h"
#include "gateway/auth/request_signer.h"

namespace picket::bench {
namespace {

constexpr uint32_t kMaxCreationAttemptCount = 5;
constexpr int64_t kRetryWindowNs = 10 * kNsPerSecond;
constexpr std::chrono::milliseconds kFirstRetryDelay{10};

uint64_t parse_length(std::string_view text) {
  uint64_t length = 0;
  std::from_chars(text.begin(), text.end(), length);
  return length;
}

Status get_error(const HttpResponse& response) {
  if (response.status / 100 == 2) return {};
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string_view name = document.child("Error").child_value("Code");
  StatusCode code = response.status >= 500 ? StatusCode::kOutcomeUnknown : StatusCode::kIoError;
  if (response.status == 404 && name != "NoSuchBucket") code = StatusCode::kNotFound;
  if (response.status == 416) code = StatusCode::kInvalidRange;
  if (name == "SlowDown") code = StatusCode::kOverloaded;
  if (name == "OperationAborted") code = StatusCode::kUnavailable;
  if (name == "BucketAlreadyOwnedByYou" || name == "BucketAlreadyExists") {
    code = StatusCode::kAlreadyExists;
  }
  return {code, fmt::format("HTTP {} {:?}: {:?}", response.status, name,
                            std::string_view(document.child("Error").child_value("Message")))};
}

Response parse_listing(const std::string& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size(),
                       pugi::parse_default | pugi::parse_ws_pcdata_single);
  const pugi::xml_node page = document.child("ListBucketResult");
  if (!page) return {Status(StatusCode::kIoError, "the response is not a ListBucketResult")};
  Response response{.is_last_page = !page.child("IsTruncated").text().as_bool()};
  for (const pugi::xml_node object : page.children("Contents")) {
    response.listed_keys.emplace_back(object.child_value("Key"));
  }
  return response;
}

Response make_response(RequestKind kind, HttpResponse& http) {
  if (kind == RequestKind::kList) return parse_listing(http.body);
  Response response{.object_size = http.body.size(), .tag = std::move(http.tag)};
  if (kind == RequestKind::kHead) response.object_size = parse_length(http.content_length);
  if (const size_t slash = http.content_range.find('/'); slash != std::string::npos) {
    response.object_size = parse_length(std::string_view(http.content_range).substr(slash + 1));
  }
  response.body = Buffer::from_string(std::move(http.body));
  return response;
}

// Fills in what the command line omits from the cluster.json of `picket local up`.
Status apply_local_cluster(BenchOptions& options) {
  if (!options.endpoints.empty() && !options.access_key.empty() && !options.secret_key.empty()) {
    return {};
  }
  Status missing(StatusCode::kInvalidArgument,
                 "--api s3 needs --endpoint, --access-key and --secret-key, or the --config of a "
                 "local cluster that has a gateway");
  if (options.config_path.empty()) return missing;
  try {
    std::ifstream file(std::filesystem::path(options.config_path).replace_filename("cluster.json"));
    const nlohmann::json s3 = nlohmann::json::parse(file).at("s3");
    if (options.endpoints.empty()) s3.at("endpoints").get_to(options.endpoints);
    if (options.access_key.empty()) s3.at("access_key").get_to(options.access_key);
    if (options.secret_key.empty()) s3.at("secret_key").get_to(options.secret_key);
  } catch (const nlohmann::json::exception&) {
    return missing;
  }
  return options.endpoints.empty() ? missing : Status();
}

class S3Backend final : public AsioBackend {
 public:
  explicit S3Backend(const BenchOptions& options)
      : signer_(options.access_key, options.secret_key, options.region),
        max_attempt_count_(options.s3_attempt_count) {}

  Status create_pool(const BenchOptions& options) {
    const size_t closed_loop_count =
        options.rate > 0 ? 0 : options.concurrency / options.client_count;
    auto pool = HttpPool::create(get_context(), options.endpoints,
                                 std::max<size_t>(options.connection_count, closed_loop_count + 1));
    if (!pool.ok()) return pool.status();
    pool_ = *std::move(pool);
    return {};
  }

  void connect(StatusCallback done) override {
    send_bucket_request("HEAD", [this, done](const Status& status) {
      status.ok() ? done({}) : create_bucket(done, 1);
    });
  }

  void start_call(Call& call) override { send_attempt(call, 1); }
  std::map<std::string, uint64_t> get_counters() override {
    return {{"retry_count", retry_count_}, {"connection_wait_count", pool_->get_wait_count()}};
  }

 private:
  std::string format_signed_head(gateway::Request request, std::string_view host) {
    signer_.sign_request(request, host, std::chrono::system_clock::now());
    return format_request_head(request);
  }

  void send_bucket_request(std::string_view method, const StatusCallback& done) {
    const auto format_head = [this, method](std::string_view host) {
      return format_signed_head({.method = std::string(method), .encoded_path = bucket_path_},
                                host) +
             "Content-Length: 0\r\n\r\n";
    };
    pool_->send_request({format_head, {}, method == "HEAD", [done](Result<HttpResponse> result) {
                           done(result.ok() ? get_error(*result) : result.status());
                         }});
  }

  // The other clients create it at the same time, which some servers answer with an error.
  void create_bucket(const StatusCallback& done, uint32_t attempt) {
    send_bucket_request("PUT", [this, done, attempt](const Status& status) {
      if (status.ok() || status.code() == StatusCode::kAlreadyExists) return done({});
      if (attempt == kMaxCreationAttemptCount) {
        return done(
            {status.code(), fmt::format("cannot create bucket {}: {}", kBucket, status.message())});
      }
      start_timer(kFirstRetryDelay * (1U << attempt),
                  [this, done, attempt] { create_bucket(done, attempt + 1); });
    });
  }

  std::string format_head(const Call& call, std::string_view host) {
    static constexpr std::array kMethods{"GET", "PUT", "DELETE", "HEAD", "GET", "GET"};
    const Request& request = call.request;
    gateway::Request s3_request{.method = kMethods[static_cast<size_t>(request.kind)],
                                .encoded_path = bucket_path_};
    if (request.kind == RequestKind::kList) {
      s3_request.query.add_field("list-type", "2");
      s3_request.query.add_field("max-keys", std::to_string(request.size));
      s3_request.query.add_field("prefix", request.key);
    } else {
      s3_request.encoded_path += '/' + gateway::encode_uri(request.key, gateway::UriPart::kPath);
    }
    const bool is_put = request.kind == RequestKind::kPut;
    if (is_put && !call.tag.empty()) {
      s3_request.headers.add_field(fmt::format("x-amz-meta-{}", kTagName), call.tag);
    }
    std::string head = format_signed_head(std::move(s3_request), host);
    if (is_put) head += fmt::format("Content-Length: {}\r\n", request.size);
    if (request.kind == RequestKind::kGetRange) {
      head +=
          fmt::format("Range: bytes={}-{}\r\n", request.offset, request.offset + request.size - 1);
    }
    return head + "\r\n";
  }

  void send_attempt(Call& call, uint32_t attempt) {
    pool_->send_request({[this, &call](std::string_view host) { return format_head(call, host); },
                         call.body, call.request.kind == RequestKind::kHead,
                         [this, &call, attempt](Result<HttpResponse> result) {
                           finish_attempt(call, attempt, std::move(result));
                         }});
  }

  void finish_attempt(Call& call, uint32_t attempt, Result<HttpResponse> result) {
    Status status = result.ok() ? get_error(*result) : result.status();
    const RequestKind kind = call.request.kind;
    const StatusCode code = status.code();
    if (status.ok()) return call.finish(make_response(kind, *result));
    if (code == StatusCode::kNotFound && kind == RequestKind::kDelete) return call.finish({});
    const bool is_retryable = code == StatusCode::kUnavailable || code == StatusCode::kOverloaded ||
                              (code == StatusCode::kOutcomeUnknown && !is_write(kind));
    if (!is_retryable || attempt == max_attempt_count_ ||
        get_time_ns() - call.send_time_ns > kRetryWindowNs) {
      return call.finish({std::move(status)});
    }
    ++retry_count_;
    start_timer(kFirstRetryDelay * (1U << (attempt - 1)),
                [this, &call, attempt] { send_attempt(call, attempt + 1); });
  }

  std::string bucket_path_ = std::string("/") + kBucket;
  gateway::RequestSigner signer_;
  uint32_t max_attempt_count_;
  std::unique_ptr<HttpPool> pool_;
  uint64_t retry_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Backend>> create_s3_backend(const BenchOptions& options) {
  BenchOptions completed_options = options;
  if (Status status = apply_local_cluster(completed_options); !status.ok()) return status;
  auto backend = std::make_unique<S3Backend>(completed_options);
  if (Status status = backend->create_pool(completed_options); !status.ok()) return status;
  return std::unique_ptr<Backend>(std::move(backend));
}

}  // namespace picket::bench
