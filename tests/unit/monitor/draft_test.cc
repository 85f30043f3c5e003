#include "monitor/draft.h"

#include <gtest/gtest.h>

#include "monitor/commands/command_reply.h"
#include "support/world.h"

namespace picket {
namespace {

TEST(DraftTest, ChangeWithTextThatIsNotUtf8CanBeReplayed) {
  sim::World world(1);
  Draft draft(world.add_host("monitor").start_process({Role::kMonitor, 0}), {}, {});
  draft.add_event("Z\xfcrich");
  draft.add_reply(encode_reply(1, Status(StatusCode::kNotFound, "Z\xfcrich")));
  EXPECT_TRUE(proto::StateChange().ParseFromString(draft.take_change().SerializeAsString()));
}

}  // namespace
}  // namespace picket
