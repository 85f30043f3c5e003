// The commands for buckets and objects.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/saved_attributes.h"
#include "config/config_file.h"
#include "io/descriptor.h"
#include "map/recovered_names.h"
#include "monitor_client/command_kind.h"

namespace picket {
namespace {

constexpr size_t kReadBlockBytes = size_t{1} << 20;

struct ObjectArguments {
  std::string bucket;
  std::optional<std::string> bucket_filter;
  std::string path;
  std::string file;
  bool if_absent = false;
  std::optional<std::string> if_version;
  std::optional<std::string> if_change;
  std::optional<std::string> if_versioned_change;
  std::optional<std::string> version_id;
  std::vector<std::string> metadata;
  std::vector<std::string> tags;
  std::optional<std::string> attributes_file;
  std::optional<std::string> range;
  std::string delimiter;
  std::string start_after;
  uint32_t limit = 0;
  uint32_t partition_depth = 0;
  bool is_long = false;
};

WriteOptions make_write_options(const ObjectArguments& arguments) {
  WriteOptions options{.if_absent = arguments.if_absent,
                       .metadata = get_or_throw(parse_assignments(arguments.metadata)),
                       .tags = get_or_throw(parse_assignments(arguments.tags))};
  if (arguments.attributes_file) {
    ObjectInfo saved = load_attributes(*arguments.attributes_file);
    options.etag = saved.etag;
    options.metadata.merge(saved.metadata);
    options.tags.merge(saved.tags);
  }
  if (arguments.if_version) options.if_version = parse_version(*arguments.if_version);
  if (arguments.if_change && arguments.if_versioned_change) {
    throw_error(StatusCode::kInvalidArgument,
                "--if-change and --if-versioned-change exclude each other");
  }
  if (arguments.if_change) options.if_change_version = parse_version(*arguments.if_change);
  if (arguments.if_versioned_change) {
    options.if_change_version = parse_version(*arguments.if_versioned_change);
    options.if_versioning_enabled = true;
  }
  return options;
}

// An empty id would select the current object.
std::string get_version_id(const ObjectArguments& arguments) {
  if (arguments.version_id == "")
    throw_error(StatusCode::kInvalidArgument, "--version-id is empty");
  return arguments.version_id.value_or("");
}

// Fills a block, unless the file ends first.
Result<Buffer> read_block(int descriptor, const std::string& path) {
  auto block = std::make_shared_for_overwrite<char[]>(kReadBlockBytes);
  size_t size = 0;
  while (size < kReadBlockBytes) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(descriptor, block.get() + size, kReadBlockBytes - size));
    if (count < 0) return make_file_error("read", path);
    if (count == 0) break;
    size += count;
  }
  const std::string_view bytes(block.get(), size);
  return Buffer(std::move(block), bytes);
}

void put_object(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_object_path(arguments.path);
  const WriteOptions options = make_write_options(arguments);
  const Descriptor file(arguments.file == "-" ? dup(STDIN_FILENO)
                                              : open(arguments.file.c_str(), O_RDONLY));
  struct stat attributes{};
  if (!file.is_open() || fstat(file.get(), &attributes) != 0) {
    throw StatusError(make_file_error("open", arguments.file));
  }
  ProgressMeter progress;
  bool is_at_end = false;
  const auto read_next_block = [&]() -> Result<Buffer> {
    if (is_at_end) return Buffer();
    Result<Buffer> block = read_block(file.get(), arguments.file);
    if (!block.ok()) return block;
    is_at_end = block->size() < kReadBlockBytes;
    progress.add_bytes(block->size(), attributes.st_size);
    return block;
  };
  const WriteInfo version = get_or_throw(
      session.get_client().put_stream(path.bucket, path.key, read_next_block, options));
  if (session.is_json()) {
    print_json({{"key", path.key},
                {"version", format_version({version.epoch, version.sequence})},
                {"version_id", version.version_id},
                {"size", progress.get_byte_count()}});
  }
}

void get_object(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_object_path(arguments.path);
  ReadOptions options = arguments.range ? parse_range(*arguments.range) : ReadOptions();
  options.version_id = get_version_id(arguments);
  if (arguments.file == "-" && session.is_json()) {
    throw_error(StatusCode::kInvalidArgument, "--json and FILE - both need standard output");
  }
  OutputFile file(arguments.file);
  ProgressMeter progress;
  const auto write_block = [&](const ObjectInfo& info, const Buffer& bytes) {
    progress.add_bytes(bytes.size(), arguments.range ? 0 : info.size);
    return file.write(bytes.view());
  };
  const ObjectInfo info =
      get_or_throw(session.get_client().get_stream(path.bucket, path.key, write_block, options));
  file.commit();
  if (session.is_json()) print_json(convert_object_info(info));
}

void stat_object(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_object_path(arguments.path);
  const std::string version_id = get_version_id(arguments);
  Client& client = session.get_threaded_client();
  const ObjectInfo info = get_or_throw(wait_for_result<Result<ObjectInfo>>([&](auto done) {
    version_id.empty() ? client.stat(path.bucket, path.key, done)
                       : client.stat_version(path.bucket, path.key, version_id, done);
  }));
  if (info.is_delete_marker) {
    throw_error(StatusCode::kNotFound, "version {} is a delete marker", version_id);
  }
  if (session.is_json()) return print_json(convert_object_info(info));
  std::vector<TableRow> rows{{"key", escape_text(info.key)},
                             {"version", format_version(info.version)},
                             {"size", fmt::to_string(info.size)},
                             {"modified", format_time(info.modified_time)}};
  if (info.version_id != kNullVersionId) rows.push_back({"version id", info.version_id});
  if (!info.etag.empty()) rows.push_back({"etag", escape_text(info.etag)});
  for (const auto& [name, value] : info.metadata) {
    rows.push_back({"metadata", escape_text(name) + "=" + escape_text(value)});
  }
  for (const auto& [name, value] : info.tags) {
    rows.push_back({"tag", escape_text(name) + "=" + escape_text(value)});
  }
  print_table(rows);
}

void delete_object(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_object_path(arguments.path);
  const WriteOptions options = make_write_options(arguments);
  const std::string version_id = get_version_id(arguments);
  if (!version_id.empty() && (options.if_version || options.if_change_version)) {
    throw_error(StatusCode::kInvalidArgument, "--version-id and {} exclude each other",
                options.if_version ? "--if-version" : "a condition");
  }
  Client& client = session.get_threaded_client();
  const WriteInfo write = get_or_throw(wait_for_result<Result<WriteInfo>>([&](auto done) {
    version_id.empty() ? client.remove_current(path.bucket, path.key, options, done)
                       : client.remove_version(path.bucket, path.key, version_id, {}, done);
  }));
  if (!session.is_json()) return;
  Json result{{"key", path.key}};
  if (write.is_delete_marker || !version_id.empty()) {
    result.update({{"version_id", write.version_id}, {"is_delete_marker", write.is_delete_marker}});
  }
  print_json(result);
}

void print_page(const ListPage& page, bool is_long) {
  constexpr std::string_view kLongFormat = "{:>14}  {:<20}  {}\n";
  auto prefix = page.common_prefixes.begin();
  auto object = page.objects.begin();
  while (prefix != page.common_prefixes.end() || object != page.objects.end()) {
    const bool is_prefix = object == page.objects.end() ||
                           (prefix != page.common_prefixes.end() && *prefix < object->key);
    const std::string name = escape_text(is_prefix ? *prefix : object->key);
    if (!is_long) {
      fmt::print("{}\n", name);
    } else if (is_prefix) {
      fmt::print(kLongFormat, "prefix", "", name);
    } else {
      fmt::print(kLongFormat, object->size, format_time(object->modified_time), name);
    }
    if (is_prefix) {
      ++prefix;
    } else {
      ++object;
    }
  }
}

// Prints each page as it arrives, so that memory does not grow with the number of objects.
void list_objects(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_prefix_path(arguments.path);
  ListOptions options{.prefix = path.key, .delimiter = arguments.delimiter};
  uint64_t remaining_count = arguments.limit == 0 ? UINT64_MAX : arguments.limit;
  std::optional<std::string> next_start_after = arguments.start_after;
  Json common_prefixes = Json::array();
  const char* separator = "";
  for (bool is_first = true; next_start_after && remaining_count > 0; is_first = false) {
    options.start_after = *next_start_after;
    options.limit = std::min<uint64_t>(remaining_count, kMaxListLimit);
    const ListPage page = get_or_throw(session.get_client().list(path.bucket, options));
    remaining_count -= page.objects.size() + page.common_prefixes.size();
    next_start_after = page.next_start_after;
    if (!session.is_json()) {
      print_page(page, arguments.is_long);
      continue;
    }
    if (is_first) fmt::print("{{\"objects\":[");
    for (const ObjectInfo& info : page.objects) {
      fmt::print("{}{}", std::exchange(separator, ","), format_json(convert_object_info(info)));
    }
    for (const std::string& prefix : page.common_prefixes) common_prefixes.push_back(prefix);
  }
  if (session.is_json()) {
    fmt::print("],\"common_prefixes\":{},\"next_start_after\":{}}}\n", format_json(common_prefixes),
               format_json(next_start_after ? Json(*next_start_after) : Json()));
  }
}

void locate_object(Session& session, const ObjectArguments& arguments) {
  const ObjectPath path = parse_object_path(arguments.path);
  const Location location = get_or_throw(session.get_client().locate(path.bucket, path.key));
  if (session.is_json()) {
    return print_json({{"group", location.group},
                       {"primary", location.primary},
                       {"members", location.members},
                       {"epoch", to_number(location.epoch)}});
  }
  fmt::print("group {} is on nodes {}, with primary {} (epoch {})\n", location.group,
             fmt::join(location.members, ", "), location.primary, to_number(location.epoch));
}

void create_bucket(Session& session, const ObjectArguments& arguments) {
  throw_if_failed(
      session.get_client().create_partitioned_bucket(arguments.bucket, arguments.partition_depth));
  if (session.is_json()) print_json({{"name", arguments.bucket}});
}

void delete_bucket(Session& session, const ObjectArguments& arguments) {
  throw_if_failed(session.get_client().delete_bucket(arguments.bucket));
  if (session.is_json()) print_json({{"name", arguments.bucket}});
}

using PublicKeys = std::map<std::string, std::vector<std::string>>;

// Returns what each bucket's policy makes public, or nothing while the monitors do not know that.
std::optional<PublicKeys> fetch_public_keys(Session& session) {
  proto::AdminRequest request;
  request.mutable_list_public_keys();
  const proto::AdminResult result = session.run_command(request);
  const ClusterMap map = session.get_threaded_client().copy_map();
  if (!result.has_documents() && map.bucket_ids.contains(kConfigurationBucket)) {
    return std::nullopt;
  }
  PublicKeys keys;
  for (const proto::BucketDocument& policy : result.documents().documents()) {
    const auto bucket = map.buckets.find(BucketId{policy.bucket_id()});
    if (bucket == map.buckets.end()) continue;
    keys[bucket->second.name].assign(policy.public_keys().begin(), policy.public_keys().end());
  }
  return keys;
}

void list_buckets(Session& session, const ObjectArguments& arguments) {
  const std::vector<BucketInfo> infos = get_or_throw(session.get_client().list_buckets());
  std::optional<PublicKeys> public_keys = fetch_public_keys(session);
  if (!public_keys) {
    fmt::print(stderr, "what is public is not shown until a gateway has imported the policies\n");
  }
  Json buckets = Json::array();
  for (const BucketInfo& bucket : infos) {
    if (arguments.bucket_filter && bucket.name != *arguments.bucket_filter) continue;
    const auto keys = public_keys ? (*public_keys)[bucket.name] : std::vector<std::string>();
    buckets.push_back({{"name", bucket.name},
                       {"creation_time", format_time(bucket.creation_time)},
                       {"partition_depth", bucket.partition_depth},
                       {"public", public_keys ? Json(keys) : Json()}});
    if (session.is_json()) continue;
    fmt::print("{}{}{:?}\n", bucket.name, keys.empty() ? "" : "  public: ", fmt::join(keys, " "));
  }
  if (arguments.bucket_filter && buckets.empty()) {
    throw StatusError(make_missing_bucket_error(session.fetch_map(), *arguments.bucket_filter));
  }
  if (session.is_json()) print_json({{"buckets", buckets}});
}

void show_bucket_usage(Session& session, const ObjectArguments& arguments) {
  const BucketUsage usage = get_or_throw(session.get_client().get_bucket_usage(arguments.bucket));
  if (session.is_json()) {
    return print_json({{"name", arguments.bucket},
                       {"object_count", usage.object_count},
                       {"history_count", usage.history_count},
                       {"body_bytes", usage.body_bytes}});
  }
  std::vector<TableRow> rows{{"objects", fmt::to_string(usage.object_count)},
                             {"bytes", fmt::to_string(usage.body_bytes)}};
  if (usage.history_count != 0) rows.push_back({"history", fmt::to_string(usage.history_count)});
  print_table(rows);
}

}  // namespace

void add_object_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<ObjectArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  const std::string path_help = "BUCKET/KEY";
  const std::string version_help = "Fail with exit code 4 unless the object has this version";
  const std::string change_help =
      "Like --if-version, but also fail after a change of tags, as `picket read-copy` prints it";
  const std::string versioned_change_help =
      "Like --if-change, but also fail unless versioning is enabled";
  const std::string version_id_help = "A version that `picket versions` lists";

  Command bucket =
      session.add_command(program, "bucket", "Create, delete, list, measure or version buckets");
  session.add_command(bucket, "create", "Create a bucket")
      .add("BUCKET", arguments->bucket, "3 to 63 characters: a-z, 0-9, '.' and '-'")
      .add("--partition-depth", arguments->partition_depth,
           "1 to 7: a listing whose prefix contains this many '/' asks at most 8 groups")
      .set_action(bind(create_bucket));
  session.add_command(bucket, "delete", "Delete an empty bucket")
      .add("BUCKET", arguments->bucket, "Its name")
      .set_action(bind(delete_bucket));
  session.add_command(bucket, "list", "List the buckets, and what is public in them")
      .add("BUCKET", arguments->bucket_filter, "Only this bucket")
      .set_action(bind(list_buckets));
  session.add_command(bucket, "usage", "Show a bucket's object count and bytes, without a listing")
      .add("BUCKET", arguments->bucket, "Its name")
      .set_action(bind(show_bucket_usage));

  session.add_command(program, "put", "Upload a file as an object")
      .add("OBJECT", arguments->path, path_help)
      .add("FILE", arguments->file, "The file to read, or - for standard input")
      .add("--if-absent", arguments->if_absent, "Fail with exit code 4 if the object exists")
      .add("--if-version", arguments->if_version, version_help)
      .add("--if-change", arguments->if_change, change_help)
      .add("--if-versioned-change", arguments->if_versioned_change, versioned_change_help)
      .add("--metadata", arguments->metadata, "NAME=VALUE: stored with the object")
      .add("--tag", arguments->tags, "NAME=VALUE: a tag of the object")
      .add("--attributes", arguments->attributes_file,
           "Also store the metadata, tags and ETag that `picket read-copy` saved in this file")
      .set_action(bind(put_object));
  session.add_command(program, "get", "Download an object")
      .add("OBJECT", arguments->path, path_help)
      .add("FILE", arguments->file, "The file to write, or - for standard output")
      .add("--range", arguments->range, "Bytes FIRST-LAST, FIRST-, -LENGTH or OFFSET+LENGTH")
      .add("--version-id", arguments->version_id, version_id_help)
      .set_action(bind(get_object));
  session.add_command(program, "stat", "Show an object's version, size and metadata")
      .add("OBJECT", arguments->path, path_help)
      .add("--version-id", arguments->version_id, version_id_help)
      .set_action(bind(stat_object));
  session.add_command(program, "delete", "Delete an object, if it exists")
      .add("OBJECT", arguments->path, path_help)
      .add("--if-version", arguments->if_version, version_help)
      .add("--if-change", arguments->if_change, change_help)
      .add("--if-versioned-change", arguments->if_versioned_change, versioned_change_help)
      .add("--version-id", arguments->version_id, "Destroy this version or delete marker")
      .set_action(bind(delete_object));
  session.add_command(program, "list", "List keys in byte order")
      .add("PREFIX", arguments->path, "BUCKET[/PREFIX]")
      .add("--delimiter", arguments->delimiter, "Group keys up to this text, such as /")
      .add("--start-after", arguments->start_after, "List only the keys after this one")
      .add("--limit", arguments->limit, "List at most this many (default: all)")
      .add("--long", arguments->is_long, "Also print sizes and times")
      .set_action(bind(list_objects));
  session.add_command(program, "locate", "Show the group and the nodes that hold a key")
      .add("OBJECT", arguments->path, path_help)
      .set_action(bind(locate_object));
  add_version_commands(program, bucket, session);
}

}  // namespace picket
