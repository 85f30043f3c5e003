// Assembles coded bodies from their holders for `picket read-copy`. It needs no group, so it also
// reads the bodies that only a kept copy names (E5). Holders answer only an administrator.
#pragma once

#include <memory>

#include "client/client_loop.h"
#include "node/erasure/body_assembler.h"

namespace picket {

// Every call blocks, and throws StatusError if it cannot reach the monitors.
class CodedBodyReader final : private MessageHandler {
 public:
  explicit CodedBodyReader(const ClientOptions& options);

  // Fails if too few holders have a fragment of `record`.
  Result<Buffer> read_body(const proto::ObjectRecord& record);
  // Returns one fragment of each body that the primary of `group` cannot decode (E9).
  Result<std::vector<FragmentId>> list_undecodable(GroupId group);
  // Likewise for the replicated bodies that no replica of `group` has.
  Result<std::vector<FragmentId>> list_lost_bodies(GroupId group);

 private:
  Result<std::vector<FragmentId>> fetch_list(decltype(&FragmentClient::list_undecodable) request,
                                             GroupId group);
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override;

  std::unique_ptr<ClientLoop> client_;
  FragmentClient fragments_;
  BodyAssembler assembler_;
};

}  // namespace picket
