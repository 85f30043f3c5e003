// Exposes one client of the public library on standard input and output.
//
//   native_driver CLIENT_TOML THREAD_COUNT [KEY=VALUE]...
//
// A request or a reply is one line of JSON, followed by `byte_count` bytes of body. Up to
// THREAD_COUNT requests run concurrently, and a reply repeats its request's `id`. Times are
// CLOCK_MONOTONIC.
#include <picket/blocking_client.h>

#include <array>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

namespace {

using nlohmann::json;
using picket::BlockingClient;
using picket::Buffer;
using picket::Result;
using picket::Status;
using picket::StatusCode;
using picket::Version;

constexpr size_t kStreamBlockBytes = 50'000;

struct Message {
  json header = json::object();
  std::string body;
};

const char* format_code(StatusCode code) {
  static constexpr std::array kNames = {"ok",
                                        "not_found",
                                        "no_bucket",
                                        "already_exists",
                                        "not_empty",
                                        "condition_failed",
                                        "invalid_argument",
                                        "invalid_range",
                                        "permission_denied",
                                        "unavailable",
                                        "overloaded",
                                        "unknown",
                                        "no_space",
                                        "corruption",
                                        "io_error"};
  return kNames.at(static_cast<size_t>(code));
}

int64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

json format_version(const Version& version) {
  return {static_cast<uint64_t>(version.epoch), version.sequence};
}

json format_info(const picket::ObjectInfo& info) {
  return {
      {"key", info.key},
      {"size", info.size},
      {"version", format_version(info.version)},
      {"modified_time_us", info.modified_time.time_since_epoch() / std::chrono::microseconds(1)},
      {"is_second_shared", info.is_second_shared},
      {"etag", info.etag},
      {"metadata", info.metadata}};
}

picket::WriteOptions parse_write_options(const json& request) {
  picket::WriteOptions options{
      .if_absent = request.value("if_absent", false),
      .etag = request.value("etag", ""),
      .metadata = request.value("metadata", std::map<std::string, std::string>())};
  if (request.contains("if_version")) {
    const json& version = request["if_version"];
    options.if_version = Version{picket::Epoch{version[0].get<uint64_t>()}, version[1]};
  }
  return options;
}

// Only complete_upload() can change the object, so an earlier unknown outcome is a failure.
Status convert_part_failure(const Status& status) {
  if (status.code() != StatusCode::kOutcomeUnknown) return status;
  return {StatusCode::kUnavailable, status.message()};
}

Result<Version> put_parts(picket::Client& client, const json& request, const Buffer& body) {
  const auto upload = picket::wait_for_result<Result<picket::UploadInfo>>(
      [&](auto done) { client.create_upload(request["bucket"], request["key"], {}, done); });
  if (!upload.ok()) return convert_part_failure(upload.status());
  const picket::UploadRef reference{request["bucket"], request["key"], upload->upload_id};
  const size_t part_bytes = request["part_bytes"];
  std::vector<picket::PartRef> parts;
  for (size_t offset = 0; offset < body.size(); offset += part_bytes) {
    const auto number = static_cast<uint32_t>(parts.size() + 1);
    const auto writer = client.open_part_writer(reference, number);
    const auto written = picket::wait_for_result<Status>(
        [&](auto done) { writer->write(body.slice(offset, part_bytes), done); });
    if (!written.ok()) return convert_part_failure(written);
    const auto version =
        picket::wait_for_result<Result<Version>>([&](auto done) { writer->commit({}, done); });
    if (!version.ok()) return convert_part_failure(version.status());
    parts.push_back({number, *version});
  }
  return picket::wait_for_result<Result<Version>>([&](auto done) {
    client.complete_upload(reference, parts, parse_write_options(request), done);
  });
}

Result<Version> put_body(BlockingClient& client, const json& request, const Buffer& body) {
  if (request.contains("part_bytes")) return put_parts(client.get_async_client(), request, body);
  const auto options = parse_write_options(request);
  if (!request.value("stream", false)) {
    return client.put(request["bucket"], request["key"], body, options);
  }
  size_t block_index = 0;
  const auto read_block = [&] {
    return body.slice(kStreamBlockBytes * block_index++, kStreamBlockBytes);
  };
  return client.put_stream(request["bucket"], request["key"], read_block, options);
}

Status get_object(BlockingClient& client, const json& request, Message& reply) {
  picket::ReadOptions options;
  if (request.contains("range")) options.range = {request["range"][0], request["range"][1]};
  if (request.contains("suffix_length")) options.suffix_length = request["suffix_length"];
  if (!request.value("stream", false)) {
    const auto object = client.get(request["bucket"], request["key"], options);
    if (!object.ok()) return object.status();
    reply = {{{"object", format_info(object->info)}}, std::string(object->body.view())};
    return {};
  }
  const auto append_block = [&](const picket::ObjectInfo& info, const Buffer& bytes) {
    reply.header["object"] = format_info(info);
    reply.body += bytes.view();
    return Status();
  };
  const auto info = client.get_stream(request["bucket"], request["key"], append_block, options);
  if (info.ok()) reply.header["object"] = format_info(*info);
  return info.status();
}

Status list_objects(BlockingClient& client, const json& request, Message& reply) {
  const auto page = client.list(request["bucket"], {.prefix = request["prefix"],
                                                    .start_after = request["start_after"],
                                                    .limit = request["limit"]});
  if (!page.ok()) return page.status();
  reply.header["objects"] = json::array();
  for (const auto& info : page->objects) reply.header["objects"].push_back(format_info(info));
  if (page->next_start_after) reply.header["next_start_after"] = *page->next_start_after;
  return {};
}

Status execute_request(BlockingClient& client, Message& message, Message& reply) {
  const json& request = message.header;
  const std::string operation = request["op"];
  const std::string bucket = request["bucket"];
  if (operation == "create_bucket") return client.create_bucket(bucket);
  if (operation == "delete_bucket") return client.delete_bucket(bucket);
  if (operation == "list") return list_objects(client, request, reply);
  if (operation == "get") return get_object(client, request, reply);
  if (operation == "delete") {
    return client.remove(bucket, request["key"], parse_write_options(request));
  }
  if (operation == "locate") {
    const auto location = client.locate(bucket, request["key"]);
    if (location.ok()) reply.header["primary"] = location->primary;
    return location.status();
  }
  if (operation == "stat") {
    const auto info = client.stat(bucket, request["key"]);
    if (info.ok()) reply.header["object"] = format_info(*info);
    return info.status();
  }
  const auto version = put_body(client, request, Buffer::from_string(std::move(message.body)));
  if (version.ok()) reply.header["version"] = format_version(*version);
  return version.status();
}

class Server {
 public:
  explicit Server(BlockingClient client) : client_(std::move(client)) {}

  void serve_requests() {
    while (auto request = read_request()) {
      Message reply;
      const int64_t earliest_start_ns = request->header.value("earliest_start_ns", int64_t{0});
      std::this_thread::sleep_for(std::chrono::nanoseconds(earliest_start_ns - get_time_ns()));
      const int64_t start_ns = get_time_ns();
      const Status status = execute_request(client_, *request, reply);
      const int64_t end_ns = get_time_ns();
      reply.header.update({{"id", request->header["id"]},
                           {"start_ns", start_ns},
                           {"end_ns", end_ns},
                           {"code", format_code(status.code())},
                           {"message", status.message()},
                           {"byte_count", reply.body.size()}});
      const std::lock_guard lock(output_mutex_);
      std::cout << reply.header.dump(-1, ' ', false, json::error_handler_t::replace) << '\n'
                << reply.body << std::flush;
    }
  }

 private:
  std::optional<Message> read_request() {
    const std::lock_guard lock(input_mutex_);
    std::string line;
    if (!std::getline(std::cin, line)) return std::nullopt;
    Message request{json::parse(line), {}};
    request.body.resize(request.header["byte_count"]);
    if (!std::cin.read(request.body.data(), std::ssize(request.body))) return std::nullopt;
    return request;
  }

  BlockingClient client_;
  std::mutex input_mutex_;
  std::mutex output_mutex_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) {
    std::cerr << "usage: native_driver CLIENT_TOML THREAD_COUNT [KEY=VALUE]...\n";
    return 2;
  }
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  picket::ClientOptions options{.config_path = argv[1]};
  for (const std::string& setting : std::vector<std::string>(argv + 3, argv + argc)) {
    const size_t separator = setting.find('=');
    options.settings[setting.substr(0, separator)] = setting.substr(separator + 1);
  }
  auto client = BlockingClient::connect(options);
  if (!client.ok()) {
    std::cerr << "cannot connect: " << client.status().message() << '\n';
    return 1;
  }
  std::cout << "connected\n" << std::flush;
  Server server(*std::move(client));
  std::vector<std::jthread> threads;
  for (int index = 0; index < std::stoi(argv[2]); ++index) {
    threads.emplace_back([&] { server.serve_requests(); });
  }
}
