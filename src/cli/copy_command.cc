// `picket read-copy`: lists the objects of a kept copy (S17), and saves them. Those include the
// objects of other groups that have a chunk among the copy's lost writes. It also lists the copy's
// lost deletes, and its versions and delete markers.
#include <fmt/format.h>

#include <filesystem>
#include <ranges>
#include <set>

#include "base/storage_key.h"
#include "base/version_state.h"
#include "cli/arguments.h"
#include "cli/cluster_records.h"
#include "cli/coded_body_reader.h"
#include "cli/commands.h"
#include "cli/key_history.h"
#include "cli/object_assembler.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/saved_attributes.h"
#include "client/objects/upload.h"
#include "client/records/version_id.h"
#include "map/losses.h"

namespace picket {
namespace {

struct CopyArguments {
  std::string data_directory;
  std::string body_directory;
  std::optional<uint32_t> group;
  bool all = false;
  uint32_t retained_number = 0;
  std::string output_directory;
};

ClusterMap fetch_map(Session& session) {
  ClusterMap map = session.fetch_map();
  // The writes of a discarded copy remain lost, and another copy may have them too.
  for (GroupRecord& group : map.groups) {
    for (GroupLoss& loss : group.losses)
      loss.version = loss.original_version.value_or(loss.version);
  }
  return map;
}

std::string get_bucket_name(const ClusterMap& map, BucketId id) {
  const auto found = map.buckets.find(id);
  return found != map.buckets.end() ? found->second.name
                                    : fmt::format("(deleted {:016x})", to_number(id));
}

// Whether a log that ends at `last_version` may lack the group's earlier entry at `version`: one
// loss may have skipped that entry, and a later one returned to a copy that has it. The versions of
// the losses cannot rule that out, because 0.3.0 kept no GroupLoss::original_version.
bool may_have_skipped_entry(const GroupRecord& group, Version version, Version last_version) {
  if (version.epoch == last_version.epoch) return false;
  return may_have_unrecorded_loss(group, version) ||
         std::ranges::any_of(group.losses, [&](const GroupLoss& loss) {
           return version.epoch < loss.epoch && loss.epoch <= last_version.epoch;
         });
}

// Whether the group's current history omits the entry at `version`. exceeds_loss() does not prove
// that: it also holds for a copy that is kept as a precaution, or that a later loss returned to.
bool is_known_lost(const GroupRecord& group, Version version) {
  if (may_have_unrecorded_loss(group, version)) return false;
  // Follows the chosen copies backwards. A copy descends from no loss that is later than its end.
  Epoch ancestor_epoch{UINT64_MAX};
  for (const GroupLoss& loss : group.losses | std::views::reverse) {
    if (loss.is_lower_bound || !loss.original_version) continue;
    if (loss.epoch > ancestor_epoch || loss.epoch <= version.epoch) continue;
    if (version > loss.version) return true;
    ancestor_epoch = loss.version.epoch;
  }
  return false;
}

// Whether the entry at `version` predates a loss whose version a discard may have raised
// unrecorded.
bool predates_imprecise_loss(const GroupRecord& group, Version version) {
  return std::ranges::any_of(group.losses, [&](const GroupLoss& loss) {
    return !loss.original_version && version.epoch < loss.epoch;
  });
}

bool may_be_lost(const GroupRecord& group, Version version) {
  return exceeds_loss(group, version) || may_have_unrecorded_loss(group, version) ||
         predates_imprecise_loss(group, version);
}

struct CopyKeys {
  std::set<std::string> rows;          // Each has its history key, and its key if it is current.
  std::set<std::string> keys;          // In KeySpace::kObject, of all rows.
  std::set<std::string> null_objects;  // Those of `keys` whose null version is an object.
};

class CopyReader {
 public:
  CopyReader(Session& session, const CopyArguments& arguments)
      : arguments_(arguments),
        client_(session.get_threaded_client()),
        map_(fetch_map(session)),
        copy_(arguments.data_directory, arguments.body_directory, map_.get_layout(),
              [this, &session](const auto& record) { return assemble_body(session, record); }),
        assembler_(copy_, client_, map_, arguments.output_directory + "/chunks") {
    if (arguments.group) select_group(GroupId{*arguments.group});
    if (copy_.get_cluster_id() != map_.cluster_id ||
        arguments.group.value_or(0) >= map_.get_layout().get_end_id()) {
      throw_error(StatusCode::kInvalidArgument, "{} is of cluster {:x}, which is not cluster {:x}",
                  arguments.data_directory, copy_.get_cluster_id(), map_.cluster_id);
    }
  }

  void read_objects();
  // Throws StatusError afterwards if something was not saved.
  void print_report(bool is_json) const;

 private:
  [[nodiscard]] bool saves_objects() const { return !arguments_.output_directory.empty(); }
  // For a `record` of the copy, this is a descendant if the copy's group has split.
  [[nodiscard]] const GroupRecord& get_group(const proto::ObjectRecord& record) const {
    return map_.get_group(map_.find_group(get_placement_hash(record.key())));
  }
  void select_group(GroupId group) {
    copy_.select_group(group_ = group, arguments_.retained_number);
  }
  // The live groups that may have gone on without the selected copy's last entry.
  [[nodiscard]] std::vector<GroupId> list_diverged_groups() const;
  std::vector<GroupId> list_kept_groups();
  void add_lost_chunks();
  void add_copy_objects();
  void save_lost_chunks();
  std::optional<Buffer> assemble_body(Session& session, const proto::ObjectRecord& record);
  // Adds the lost deletes, and sets `history_`.
  void compare_with_cluster(const CopyKeys& copy_keys);
  [[nodiscard]] bool is_destroyed(const proto::ObjectRecord& record, const CopyKeys& keys) const;
  [[nodiscard]] std::string format_condition(const proto::ObjectRecord& record, bool is_in_copy,
                                             bool is_tagged) const;
  // `is_destroyed`: the copy has removed this version, and not only the key's current object.
  void add_lost_delete(const proto::ObjectRecord& record, Version last_version, bool is_destroyed);
  void add_cluster_objects(BucketId bucket);
  void add_object(const proto::ObjectRecord& record, bool is_in_copy);
  // Sets the state in `object`, and adds what is missing to `problems_`.
  void save_object(const proto::ObjectRecord& record, const proto::Attributes& attributes,
                   bool is_in_copy, Json& object);

  const CopyArguments& arguments_;
  GroupId group_{};  // Of the selected copy.
  ThreadedClient& client_;
  ClusterMap map_;
  std::optional<CodedBodyReader> coded_bodies_;
  StoredCopy copy_;
  ObjectAssembler assembler_;
  bool may_lack_rows_ = false;         // Of the selected copy.
  std::optional<KeyHistory> history_;  // Of the selected copy. Absent if the scan has failed.
  // By the prefix of their upload, each with its copy. Saving its object removes an entry.
  std::map<std::string, std::vector<std::pair<GroupId, proto::ObjectRecord>>> lost_chunks_;
  // By bucket, the prefixes of those uploads whose manifest has not been found.
  std::map<BucketId, std::set<std::string>> unmatched_uploads_;
  Json objects_ = Json::array();
  Json lost_deletes_ = Json::array();
  Json lost_version_deletes_ = Json::array();
  Json absent_objects_ = Json::array();  // The copy has deleted each, or never had it.
  std::vector<TableRow> rows_{
      {"VERSION", "LOST", "STATE", "SIZE", "FILE", "CONDITION", "VERSION ID", "PATH"}};
  size_t saved_chunk_count_ = 0;
  size_t copy_count_ = 0;
  std::vector<std::string> problems_;
};

void CopyReader::read_objects() {
  const std::vector<GroupId> groups = arguments_.all ? list_kept_groups() : std::vector{group_};
  copy_count_ = groups.size();
  if (saves_objects()) std::filesystem::create_directories(arguments_.output_directory);
  // An object of one copy may have a lost chunk in another.
  for (const GroupId group : groups) {
    select_group(group);
    add_lost_chunks();
  }
  for (const GroupId group : groups) {
    select_group(group);
    add_copy_objects();
  }
  for (const auto& [bucket, prefixes] : unmatched_uploads_) {
    if (!prefixes.empty() && map_.buckets.contains(bucket)) add_cluster_objects(bucket);
  }
  if (saves_objects()) save_lost_chunks();
}

std::vector<GroupId> CopyReader::list_diverged_groups() const {
  const std::optional<Version> last_version = copy_.get_last_version();
  if (!last_version) return {};
  std::vector<GroupId> groups = map_.get_layout().list_live_descendants(group_);
  std::erase_if(groups,
                [&](GroupId group) { return !may_be_lost(map_.get_group(group), *last_version); });
  return groups;
}

std::vector<GroupId> CopyReader::list_kept_groups() {
  if (copy_.is_damaged()) {
    problems_.emplace_back(
        "this disk has lost its index or a part of its log, and may have held other copies");
  }
  std::vector<GroupId> groups;
  for (const GroupId group : copy_.list_groups()) {
    select_group(group);
    if (!list_diverged_groups().empty()) groups.push_back(group);
  }
  return groups;
}

void CopyReader::add_lost_chunks() {
  copy_.visit_records([&](const proto::ObjectRecord& record) {
    const std::optional<std::string_view> upload_prefix = find_upload_prefix(record.key());
    if (upload_prefix &&
        (arguments_.retained_number != 0 || may_be_lost(get_group(record), get_version(record)))) {
      lost_chunks_[std::string(*upload_prefix)].emplace_back(group_, record);
      unmatched_uploads_[get_bucket_id(record.key())].emplace(*upload_prefix);
    }
  });
}

void CopyReader::add_copy_objects() {
  if (copy_.is_rolled_back()) {
    problems_.push_back(fmt::format(
        "the copy of group {} is damaged or outdated, and may lack writes after version {}",
        to_number(group_), format_version(copy_.get_last_version().value_or(Version()))));
  }
  may_lack_rows_ = copy_.get_last_version() && !copy_.has_intact_index();
  if (may_lack_rows_) {
    problems_.push_back(
        fmt::format("the index of the copy of group {} fails its checksum, so the objects that it "
                    "lacks may not have been deleted",
                    to_number(group_)));
  }
  CopyKeys keys;
  copy_.visit_records([&](const proto::ObjectRecord& record) {
    if (!is_object_key(record.key())) return;
    keys.rows.insert({record.key(), make_history_key(record.key(), get_version(record))});
    keys.keys.emplace(make_current_key(record.key()));
    if (!record.version_state().is_versioned() && !decode_object_info(record).is_delete_marker) {
      keys.null_objects.emplace(make_current_key(record.key()));
    }
  });
  compare_with_cluster(keys);
  copy_.visit_records([&](const proto::ObjectRecord& record) {
    if (is_object_key(record.key())) add_object(record, true);
  });
}

void CopyReader::save_lost_chunks() {
  for (const auto& [upload_prefix, chunks] : lost_chunks_) {
    for (const auto& [group, chunk] : chunks) {
      select_group(group);
      if (assembler_.save_chunk(chunk)) {
        ++saved_chunk_count_;
      } else {
        problems_.push_back(fmt::format("this disk lacks the body of the chunk with version {}",
                                        format_version(get_version(chunk))));
      }
    }
  }
}

std::optional<Buffer> CopyReader::assemble_body(Session& session,
                                                const proto::ObjectRecord& record) {
  if (!coded_bodies_) coded_bodies_.emplace(session.get_client_options());
  Result<Buffer> body = coded_bodies_->read_body(record);
  if (body.ok()) return *std::move(body);
  // The group may have converted the body back since, or given it another code.
  const bool is_chunk = get_key_space(record.key()) == KeySpace::kPart;
  const Result<Record> current = read_cluster_record(
      client_, is_chunk ? record.key() : make_history_key(record.key(), get_version(record)));
  if (!current.ok() || current->version != get_version(record)) return std::nullopt;
  return current->body;
}

bool CopyReader::is_destroyed(const proto::ObjectRecord& record, const CopyKeys& keys) const {
  if (keys.rows.contains(record.key())) return false;
  if (record.version_state().is_versioned() || !is_current_object(record)) return true;
  // Without versioning, a plain delete destroys the object. So does a put that replaces it.
  const auto bucket = map_.buckets.find(get_bucket_id(record.key()));
  return bucket != map_.buckets.end() && bucket->second.versioning != Versioning::kOff &&
         !keys.null_objects.contains(std::string(make_current_key(record.key())));
}

// A copy has no record of an applied delete. It has deleted each of the group's objects that it
// lacks although its log included that version.
void CopyReader::compare_with_cluster(const CopyKeys& copy_keys) {
  const std::optional<Version> last_version = copy_.get_last_version();
  std::vector<GroupId> groups = list_diverged_groups();
  history_.emplace();
  if (!last_version || groups.empty()) return;
  const auto compare_record = [&](const proto::ObjectRecord& record) {
    const std::string key(make_current_key(record.key()));
    if (copy_keys.keys.contains(key)) history_->add_record(record);
    if (get_version(record) > last_version) return true;
    if (is_destroyed(record, copy_keys)) {
      add_lost_delete(record, *last_version, true);
    } else if (is_current_object(record) && get_move_version(record) <= last_version &&
               !copy_keys.rows.contains(key)) {
      add_lost_delete(record, *last_version, false);
    }
    return true;
  };
  const Status status = scan_cluster_records(client_, {to_number(choose_scan_key_space(map_))},
                                             std::move(groups), compare_record);
  if (status.ok()) return;
  history_.reset();
  problems_.push_back(fmt::format("cannot list group {} to find the lost deletes: {}",
                                  to_number(group_), status.message()));
}

// `is_tagged`: only the last change of the tags is in doubt.
std::string CopyReader::format_condition(const proto::ObjectRecord& record, bool is_in_copy,
                                         bool is_tagged) const {
  const bool may_lack_row = is_in_copy && may_be_lost(get_group(record), get_version(record));
  if (!may_lack_row && !is_tagged) {
    return is_current_object(record) ? format_current_condition(record, map_.feature_version)
                                     : kSupersededCondition;
  }
  if (!history_) return "unknown";
  if (is_tagged) {
    if (is_current_object(record) && history_->is_removed(record)) return kRemovedCondition;
    return history_->has_earlier_tags(record) ? "-" : kSupersededCondition;
  }
  std::string condition = history_->format_condition(record, map_.feature_version);
  const auto bucket = map_.buckets.find(get_bucket_id(record.key()));
  const bool is_suspended = bucket != map_.buckets.end() &&
                            bucket->second.versioning == Versioning::kSuspended &&
                            record.version_state().is_versioned();
  return is_suspended && condition != kSupersededCondition && condition != "-" ? kSuspendedCondition
                                                                               : condition;
}

void CopyReader::add_lost_delete(const proto::ObjectRecord& record, Version last_version,
                                 bool is_destroyed) {
  const std::string bucket = get_bucket_name(map_, get_bucket_id(record.key()));
  const std::string key(get_user_key(record.key()));
  const std::string version = format_version(get_version(record));
  // The id "null" could name a newer version by the time of its removal.
  const std::string version_id =
      is_destroyed ? format_version_id(get_version(record)) : make_write_info(record).version_id;
  const std::string condition =
      is_destroyed ? "-" : format_current_condition(record, map_.feature_version);
  const bool is_unknown =
      may_lack_rows_ ||
      may_have_skipped_entry(get_group(record), get_version(record), last_version);
  Json& deletes = is_destroyed ? lost_version_deletes_ : lost_deletes_;
  (is_unknown ? absent_objects_ : deletes)
      .push_back({{"bucket", bucket},
                  {"key", key},
                  {"version", version},
                  {"condition", condition},
                  {"version_id", version_id}});
  const char* state = is_destroyed ? "destroyed" : "deleted";
  rows_.push_back({version, is_unknown ? "unknown" : "yes", is_unknown ? "absent" : state, "-", "-",
                   condition, version_id, escape_text(bucket + "/" + key)});
}

// A chunk's key does not name its object, so only a scan finds the manifest.
void CopyReader::add_cluster_objects(BucketId bucket) {
  const std::set<std::string>& prefixes = unmatched_uploads_.at(bucket);
  const Status status = scan_cluster_records(
      client_, make_storage_key(choose_scan_key_space(map_), bucket, ""), std::nullopt,
      [&](const proto::ObjectRecord& record) {
        const Result<proto::Attributes> attributes = decode_attributes(record.attributes());
        if (attributes.ok() && attributes->has_upload() &&
            prefixes.contains(make_upload_prefix(attributes->upload()))) {
          add_object(record, false);
        }
        return !prefixes.empty();
      });
  if (status.ok()) return;
  problems_.push_back(fmt::format("cannot search bucket {} for the objects of {} uploads: {}",
                                  get_bucket_name(map_, bucket), prefixes.size(),
                                  status.message()));
}

void CopyReader::add_object(const proto::ObjectRecord& record, bool is_in_copy) {
  const proto::Attributes attributes = get_or_throw(decode_attributes(record.attributes()));
  ObjectInfo info = decode_object_info(record);
  const bool is_current = is_current_object(record);
  const BucketId bucket = get_bucket_id(record.key());
  const bool has_lost_chunk =
      attributes.has_upload() && unmatched_uploads_.contains(bucket) &&
      unmatched_uploads_.at(bucket).erase(make_upload_prefix(attributes.upload())) > 0;
  bool is_lost = is_in_copy && is_known_lost(get_group(record), info.version);
  if (has_lost_chunk) {
    for (const auto& [group, chunk] : lost_chunks_.at(make_upload_prefix(attributes.upload()))) {
      is_lost = is_lost || is_known_lost(get_group(chunk), get_version(chunk));
    }
  }
  const bool may_have_lost_put = has_lost_chunk || may_be_lost(get_group(record), info.version);
  const Version tag_version = get_tag_version(record);
  const bool is_tagged = is_in_copy && !may_have_lost_put && tag_version > info.version &&
                         may_be_lost(get_group(record), tag_version);
  if (is_tagged) {
    is_lost = is_known_lost(get_group(record), tag_version);
    info.version_id = format_version_id(info.version);  // "null" could name a newer object.
  }
  const bool is_unknown = !is_lost && (may_have_lost_put || is_tagged);
  if (arguments_.all && !is_lost && !is_unknown) return;
  // Keys may be any bytes, and a version is unique only within its group.
  const std::string file =
      fmt::format("{}-{}", to_number(map_.find_group(get_placement_hash(record.key()))),
                  format_version(info.version));
  const std::string condition =
      !is_lost && !is_unknown ? "-" : format_condition(record, is_in_copy, is_tagged);
  Json& object = objects_.emplace_back(convert_object_info(info));
  object.update({{"bucket", get_bucket_name(map_, bucket)},
                 {"lost", is_unknown ? Json() : Json(is_lost)},
                 {"state", info.is_delete_marker ? "marker" : "listed"},
                 {"is_current", is_current},
                 {"condition", condition},
                 {"file", file}});
  if (saves_objects() && !info.is_delete_marker)
    save_object(record, attributes, is_in_copy, object);
  if (is_tagged && condition != kRemovedCondition) object["state"] = "tagged";
  const char* lost_text = is_lost ? "yes" : "no";
  rows_.push_back({format_version(info.version), is_unknown ? "unknown" : lost_text,
                   object["state"], fmt::to_string(info.size), file, condition,
                   info.version_id + (is_current ? "" : " (noncurrent)"),
                   escape_text(get_bucket_name(map_, bucket) + "/" + info.key)});
}

void CopyReader::save_object(const proto::ObjectRecord& record, const proto::Attributes& attributes,
                             bool is_in_copy, Json& object) {
  const std::string name = object["file"];
  const std::string path = arguments_.output_directory + "/" + name;
  std::optional<Buffer> body = is_in_copy ? copy_.read_body(record) : std::nullopt;
  if (!is_in_copy) {
    const Result<Record> current = read_cluster_record(client_, record.key());
    if (current.ok() && current->version == get_version(record)) body = current->body;
  }
  if (!body) {
    object["state"] = "missing";
    const char* cause = record.has_coding()
                            ? "neither its holders nor its group have supplied its body"
                            : "this disk lacks its body";
    problems_.push_back(fmt::format(
        "{}: {}", name, is_in_copy ? cause : "its manifest is unreadable or was replaced"));
    return;
  }
  object["state"] = "saved";
  save_attributes(record, path + ".attributes");
  if (!attributes.has_upload()) {
    OutputFile file(path);
    throw_if_failed(file.write(body->view()));
    return file.commit();
  }
  const std::vector<MissingChunk> missing_chunks = assembler_.save_object(attributes, *body, path);
  if (missing_chunks.empty()) lost_chunks_.erase(make_upload_prefix(attributes.upload()));
  for (const auto& [range, group, cause] : missing_chunks) {
    object["state"] = "incomplete";
    object["missing"].push_back({{"offset", range.offset},
                                 {"length", range.length},
                                 {"group", to_number(group)},
                                 {"cause", cause}});
    problems_.push_back(fmt::format("{}: bytes {} to {} are missing from group {}: {}", name,
                                    range.offset, range.offset + range.length - 1, to_number(group),
                                    cause));
  }
}

void CopyReader::print_report(bool is_json) const {
  if (is_json) {
    print_json({{"objects", objects_},
                {"lost_deletes", lost_deletes_},
                {"lost_version_deletes", lost_version_deletes_},
                {"absent_objects", absent_objects_},
                {"copy_count", copy_count_},
                {"saved_chunk_count", saved_chunk_count_}});
  } else {
    print_table(rows_);
    if (arguments_.all) fmt::print("{} copies on this disk may hold lost writes\n", copy_count_);
    if (saved_chunk_count_ != 0) {
      fmt::print("{} chunks are part of no saved object, and are in the chunk directory\n",
                 saved_chunk_count_);
    }
  }
  if (problems_.empty()) return;
  throw_error(StatusCode::kUnavailable, "not everything could be read:\n  {}",
              fmt::join(problems_, "\n  "));
}

void read_copy(Session& session, const CopyArguments& arguments) {
  if (arguments.group.has_value() == arguments.all) {
    throw_error(StatusCode::kInvalidArgument, "pass either GROUP or --all");
  }
  if (arguments.all && arguments.retained_number != 0) {
    throw_error(StatusCode::kInvalidArgument, "--retained needs a GROUP, not --all");
  }
  CopyReader reader(session, arguments);
  reader.read_objects();
  reader.print_report(session.is_json());
}

}  // namespace

void add_copy_command(Command& program, Session& session) {
  const auto arguments = std::make_shared<CopyArguments>();
  session.add_command(program, "read-copy", "List or save the objects of a kept copy")
      .add("DATA_DIR", arguments->data_directory, "The data directory of a stopped node")
      .add("GROUP", arguments->group, "The group's id")
      .add("--all", arguments->all, "Every kept copy on the disk, but only what may be lost")
      .add("--body-dir", arguments->body_directory, "The node's body_dir, if it has one")
      .add("--retained", arguments->retained_number,
           "Read the objects that a rebuild removed from the replica: 1 for the newest rebuild")
      .add("--output", arguments->output_directory,
           "Save each object in this directory, as the files GROUP-VERSION and "
           "GROUP-VERSION.attributes")
      .set_action(session.bind_action(read_copy, arguments));
}

}  // namespace picket
