#include "cli/coded_body_reader.h"

#include "cli/run_loop.h"

namespace picket {

CodedBodyReader::CodedBodyReader(const ClientOptions& options)
    : client_(get_or_throw(ClientLoop::create(options))),
      fragments_(client_->get_loop(), client_->get_core().get_map()),
      assembler_(client_->get_loop(), client_->get_core().get_map(), fragments_) {
  client_->get_loop().set_handler(this);
  proto::AdminRequest request;
  request.mutable_sync_map();
  get_or_throw(run_loop_until_done<proto::AdminResult>(
      client_->get_loop(), [&](auto done) { client_->get_core().run_command(request, done); }));
}

Result<Buffer> CodedBodyReader::read_body(const proto::ObjectRecord& record) {
  return run_loop_until_done<Buffer>(client_->get_loop(),
                                     [&](auto done) { assembler_.assemble_body(record, done); });
}

Result<std::vector<FragmentId>> CodedBodyReader::list_undecodable(GroupId group) {
  return fetch_list(&FragmentClient::list_undecodable, group);
}

Result<std::vector<FragmentId>> CodedBodyReader::list_lost_bodies(GroupId group) {
  return fetch_list(&FragmentClient::list_lost_bodies, group);
}

Result<std::vector<FragmentId>> CodedBodyReader::fetch_list(
    decltype(&FragmentClient::list_undecodable) request, GroupId group) {
  Result<HolderAnswer> answer = run_loop_until_done<HolderAnswer>(
      client_->get_loop(), [&](auto done) { (fragments_.*request)(group, done); });
  if (!answer.ok()) return answer.status();
  return std::move(answer->missing_fragments);
}

void CodedBodyReader::on_message(const Endpoint& sender, const proto::Envelope& envelope,
                                 std::span<const Buffer> bodies) {
  if (sender.role == Role::kNode && envelope.has_fragment_reply()) {
    fragments_.on_reply(NodeId{static_cast<uint32_t>(sender.id)}, envelope.fragment_reply(),
                        bodies);
  } else {
    client_->get_core().on_message(sender, envelope, bodies);
  }
}

void CodedBodyReader::on_connection_lost(const Endpoint& peer, bool refused) {
  if (peer.role == Role::kNode)
    fragments_.on_connection_lost(NodeId{static_cast<uint32_t>(peer.id)});
  client_->get_core().on_connection_lost(peer, refused);
}

}  // namespace picket
