// What the parts of a booted node share.
#pragma once

#include "base/runtime.h"
#include "group/echo_table.h"
#include "group/group_settings.h"
#include "map/cluster_map.h"
#include "node/background_budget.h"
#include "node/client_outbox.h"
#include "node/peer_outbox.h"
#include "store/store.h"

namespace picket {

struct NodeContext {
  Runtime& runtime;
  Store& store;
  const GroupSettings& settings;
  const ClusterMap& map;
  Member self;
  BootId boot_id;
  EchoTable& echoes;
  PeerOutbox& peers;
  ClientOutbox& clients;
  BackgroundBudget& budget;
};

}  // namespace picket
