// A reply is evidence only for the reads that began before its request, and counts with its epoch.
#include "base/storage_key.h"
#include "client/records/dispatcher.h"
#include "simulation/scenarios/scenario.h"
#include "unit/client/simulated_calls.h"

namespace picket::sim {
namespace {

class LateReplies : public Scenario {
 protected:
  void hold_replies_of_backups(const Endpoint& receiver) {
    hold_messages({.condition = [=, this](const MessageView& message) {
      return is_client_reply(message) && message.receiver == receiver &&
             message.sender != p->get_endpoint();
    }});
  }

  void replace_value_without(const std::vector<Host*>& side) {
    ASSERT_GT(get_network().get_held_count(), 0);
    clear_message_rules();
    cut_off(side);
    wait_for_failover(*p);
    put_object("key");
  }

  // By then the read has P's answer, and has asked both backups for their epochs.
  void release_replies_during_read() {
    run_for(30ms);
    get_network().release_held_messages();
    run_for(100ms);
    EXPECT_TRUE(get_replica(*p).is_active_primary);
  }

  void send_relayed_read(SimulatedClient& reader) {
    proto::Envelope envelope;
    proto::ReadRequest& request = *envelope.mutable_client_request()->mutable_read();
    request.set_kind(proto::READ_RELAY);
    request.set_key(
        make_storage_key(KeySpace::kObject, cluster->get_map().bucket_ids.at(kBucket), "key"));
    reader.get_process().send(d->get_endpoint(), Lane::kData, envelope, {});
  }
};

TEST_F(LateReplies, ReplyToAnEarlierProbeConfirmsNoRead) {
  start_cluster();
  SimulatedClient& reader = add_client({{"client_request_timeout_ms", "300"}});
  put_object("key");
  run_for(5s);
  hold_replies_of_backups(reader.get_process().get_identity());
  reader.get_core().get_dispatcher().send_probe(b->get_id());
  run_for(10ms);
  replace_value_without({&p->get_host(), &reader.get_host()});
  const Call& read = reader.start_get("key");
  release_replies_during_read();
  EXPECT_FALSE(is_answered(reader.wait_for(read))) << describe_call(read);
}

TEST_F(LateReplies, ReplyToAnEarlierProcessOfARelayConfirmsNoRead) {
  start_cluster({.node_racks = {0, 1, 2, 3}});
  SimulatedClient& reader = add_client();
  put_object("key");
  hold_replies_of_backups(d->get_endpoint());
  // Each process starts its tags at random, and some must have lower ones than the last.
  for (int count = 0; count < 16; ++count) {
    send_relayed_read(reader);
    run_for(30ms);
    d->kill();
    d->start();
    wait_until_booted(*d);
  }
  replace_value_without({&p->get_host(), &d->get_host(), &reader.get_host()});
  const size_t& answer_count =
      count_messages({.from = d, .condition = [](const MessageView& message) {
                        return message.envelope.client_reply().has_object();
                      }});
  send_relayed_read(reader);
  release_replies_during_read();
  EXPECT_EQ(answer_count, 0);
}

// P gets the bucket's mark but not its removal. B, which supplies the page, and the reader get
// neither.
TEST_F(LateReplies, PositionsOfAPrimaryWithTheMarkLetNoBackupListADeletedBucket) {
  start_cluster();
  World& world = cluster->get_world();
  ClientCore& deleter = client->get_core();
  ASSERT_TRUE(
      run_call<Status>(world, [&](auto done) { deleter.create_bucket("videos", done); }).ok());
  SimulatedClient& reader = add_client();
  BucketCalls calls{world, reader.get_core(), "videos"};
  ASSERT_TRUE(calls.list().ok());
  run_for(1s);
  get_network().partition({&reader.get_host()}, {&c->get_host()});
  const size_t& removal_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.monitor().command_request().request().has_remove_bucket();
  }});
  const Endpoint reader_endpoint = reader.get_process().get_identity();
  drop_messages({.condition = [&, reader_endpoint](const MessageView& message) {
    const proto::ClientRequest& request = message.envelope.client_request();
    if (request.has_list() && message.sender == reader_endpoint) {
      return !request.list().asks_positions() && request.list().min_sequences().empty();
    }
    return message.envelope.forward_request().request().has_list() ||
           (is_map_update(message) &&
            (message.receiver == reader_endpoint || message.receiver == b->get_endpoint() ||
             (message.receiver == p->get_endpoint() && removal_count > 0)));
  }});
  ASSERT_TRUE(
      run_call<Status>(world, [&](auto done) { deleter.delete_bucket("videos", done); }).ok());
  const size_t& page_request_count =
      count_messages({.to = b, .condition = [](const MessageView& message) {
                        return !message.envelope.client_request().list().min_sequences().empty();
                      }});
  EXPECT_EQ(calls.list().status().code(), StatusCode::kUnavailable);
  EXPECT_GT(page_request_count, 0);
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
