#include "simulation/cluster/transcript.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

#include "base/log.h"
#include "proto/envelope.pb.h"

namespace picket::sim {
namespace {

class StampingSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit StampingSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const EventOwner* owner = world_.get_current_owner();
    fmt::print("{:11.6f} {:<10} {}\n", std::chrono::duration<double>(world_.get_time()).count(),
               owner == nullptr ? "" : owner->name, message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const World& world_;
};

std::string describe_members(std::string_view label, std::span<const Member> members) {
  std::string text(members.empty() ? "" : label);
  for (const Member& member : members) {
    text += fmt::format(" {}/{}", to_number(member.node), member.incarnation);
  }
  return text;
}

std::string describe_node(const NodeRecord& node) {
  return fmt::format("incarnation {} boot {} {}{}{}", node.incarnation, to_number(node.boot_id),
                     node.up ? "up" : "down", node.in ? "" : " out", node.slow ? " slow" : "");
}

std::string describe_endpoint(const Endpoint& endpoint) {
  constexpr std::array kRoleNames{"monitor", "node", "process"};
  return fmt::format("{}{}", kRoleNames[to_number(endpoint.role)], endpoint.id);
}

void print_change(Epoch epoch, std::string_view kind, size_t id, const std::string& line,
                  std::vector<std::string>& lines) {
  lines.resize(std::max(lines.size(), id + 1));
  if (std::exchange(lines[id], line) != line) {
    log(LogLevel::kInfo, "=== epoch {}: {} {}: {}", to_number(epoch), kind, id, line);
  }
}

}  // namespace

TranscriptLevel get_default_transcript_level() {
  const char* variable = std::getenv("PICKET_SIMULATION_LOG");
  const std::string_view name = variable == nullptr ? "" : variable;
  return name.empty()         ? TranscriptLevel::kOff
         : name == "messages" ? TranscriptLevel::kMessages
         : name == "debug"    ? TranscriptLevel::kDebug
                              : TranscriptLevel::kInfo;
}

std::string describe_group(const GroupRecord& group) {
  return fmt::format(
      "interval {} primary {}{}{}{}{}", to_number(group.interval_epoch), to_number(group.primary),
      describe_members(" members", {group.members.data(), group.members.size()}),
      describe_members(" next", group.next_members), describe_members(" learners", group.learners),
      describe_members(" former", group.former_members));
}

Transcript::Transcript(const World& world, TranscriptLevel level)
    : level_(level), previous_logger_(spdlog::default_logger()) {
  auto logger =
      std::make_shared<spdlog::logger>("simulation", std::make_shared<StampingSink>(world));
  logger->set_level(level == TranscriptLevel::kOff    ? spdlog::level::off
                    : level == TranscriptLevel::kInfo ? spdlog::level::info
                                                      : spdlog::level::debug);
  spdlog::set_default_logger(std::move(logger));
}

Transcript::~Transcript() { spdlog::set_default_logger(previous_logger_); }

void Transcript::print_map(const ClusterMap& map) {
  if (level_ != TranscriptLevel::kOff) {
    for (size_t id = 0; id < map.nodes.size(); ++id) {
      print_change(map.epoch, "node", id, describe_node(map.nodes[id]), node_lines_);
    }
    for (const GroupId id : map.get_group_ids()) {
      print_change(map.epoch, "group", to_number(id), describe_group(map.get_group(id)),
                   group_lines_);
    }
  }
}

void Transcript::print_message(const MessageView& message) const {
  if (level_ == TranscriptLevel::kMessages) {
    log(LogLevel::kDebug, "{} -> {}: {}", describe_endpoint(message.sender),
        describe_endpoint(message.receiver), message.envelope.ShortDebugString());
  }
}

}  // namespace picket::sim
