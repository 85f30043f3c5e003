// `picket read-copy`: lists the objects of a kept copy (S17), and saves them.
#include <fmt/format.h>

#include <filesystem>

#include "base/storage_key.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/stored_copy.h"
#include "client/objects/attributes.h"
#include "map/losses.h"

namespace picket {
namespace {

struct CopyArguments {
  std::string data_directory;
  uint32_t group = 0;
  uint32_t retained_number = 0;
  std::string output_directory;
};

ClusterMap fetch_map(Session& session) {
  proto::AdminRequest request;
  request.mutable_sync_map();
  session.run_command(request);
  return session.get_threaded_client().copy_map();
}

std::string get_bucket_name(const ClusterMap& map, BucketId id) {
  const auto found = map.buckets.find(id);
  return found != map.buckets.end() ? found->second.name
                                    : fmt::format("(deleted {:016x})", to_number(id));
}

// Returns the object's state. Keys may be any bytes, so the file has the name of the version.
std::string_view save_object(StoredCopy& copy, const proto::ObjectRecord& record,
                             const std::string& output_directory) {
  const std::optional<Buffer> body = copy.read_body(record);
  if (!body) return "missing";
  OutputFile file(output_directory + "/" + format_version(get_version(record)));
  throw_if_failed(file.write(body->view()));
  file.commit();
  return "saved";
}

void read_copy(Session& session, const CopyArguments& arguments) {
  const ClusterMap map = fetch_map(session);
  const GroupId group{arguments.group};
  StoredCopy copy(arguments.data_directory, group, arguments.retained_number);
  if (copy.get_cluster_id() != map.cluster_id || arguments.group >= map.groups.size()) {
    throw_error(StatusCode::kInvalidArgument, "{} is of cluster {:x}, which is not cluster {:x}",
                arguments.data_directory, copy.get_cluster_id(), map.cluster_id);
  }
  const bool saves_objects = !arguments.output_directory.empty();
  if (saves_objects) std::filesystem::create_directories(arguments.output_directory);
  Json objects = Json::array();
  std::vector<TableRow> rows{{"VERSION", "LOST", "STATE", "SIZE", "PATH"}};
  size_t unsaved_count = 0;
  copy.visit_records([&](const proto::ObjectRecord& record) {
    if (!is_valid_storage_key(record.key()) || get_key_space(record.key()) != KeySpace::kObject) {
      return;
    }
    const proto::Attributes attributes = get_or_throw(decode_attributes(record.attributes()));
    const ObjectInfo info = make_object_info(record.key().substr(kStorageKeyPrefixBytes),
                                             get_version(record), record.size(), attributes);
    const std::string bucket = get_bucket_name(map, get_bucket_id(record.key()));
    const bool is_lost = exceeds_loss(map.get_group(group), info.version);
    std::string_view state = attributes.has_upload() ? "chunked" : "listed";
    if (saves_objects && !attributes.has_upload()) {
      state = save_object(copy, record, arguments.output_directory);
    }
    unsaved_count += saves_objects && state != "saved" ? 1 : 0;
    Json& object = objects.emplace_back(convert_object_info(info));
    object.update({{"bucket", bucket}, {"lost", is_lost}, {"state", state}});
    rows.push_back({format_version(info.version), is_lost ? "yes" : "no", std::string(state),
                    fmt::to_string(info.size), escape_text(bucket + "/" + info.key)});
  });
  session.is_json() ? print_json({{"objects", objects}}) : print_table(rows);
  if (unsaved_count != 0) {
    throw_error(
        StatusCode::kUnavailable,
        "{} of {} objects were not saved: they are chunked, or this disk lacks their bodies",
        unsaved_count, objects.size());
  }
}

}  // namespace

void add_copy_command(Command& program, Session& session) {
  const auto arguments = std::make_shared<CopyArguments>();
  session.add_command(program, "read-copy", "List or save the objects of a kept copy")
      .add("DATA_DIR", arguments->data_directory, "The data directory of a stopped node")
      .add("GROUP", arguments->group, "The group's id")
      .add("--retained", arguments->retained_number,
           "Read the objects that a rebuild removed from the replica: 1 for the newest rebuild")
      .add("--output", arguments->output_directory,
           "Save each object in this directory, in a file that is named by its version")
      .set_action(session.bind_action(read_copy, arguments));
}

}  // namespace picket
