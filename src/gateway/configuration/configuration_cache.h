// One thread's copy of the monitors' access keys and bucket documents.
//
// It is refreshed every kRefreshInterval, which bounds how long a revoked key works, and sooner for
// an unknown id, so that a new key works at once. While the monitors are unreachable, the last
// copy stays in use as long as the nodes renew its ConfigurationLease.
//
// A write may commit long after its request was admitted. So before each attempt, its
// `is_cancelled` calls has_key(). The attempt carries the version of this copy, and a primary that
// knows of a later revocation of its key refuses it.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/auth/access_keys.h"
#include "gateway/configuration/bucket_document.h"
#include "gateway/configuration/configuration_lease.h"
#include "gateway/server/task.h"

namespace picket::gateway {

class ConfigurationCache {
 public:
  static constexpr Duration kRefreshInterval = ConfigurationLease::kRenewalInterval;
  // The copy and the client's map are fresh while they include every change older than this.
  static constexpr Duration kLifetime = ConfigurationLease::kDuration;

  struct StoredDocument {
    uint64_t epoch = 0;
    DocumentPointer document;
  };
  using Documents = std::map<DocumentKey, StoredDocument>;

  // The runtime must run no callback after the cache is destroyed.
  ConfigurationCache(Runtime& runtime, ClientCore& client);

  // Throws S3Error unless a loaded copy has every withdrawal that was confirmed before the call.
  // If it returns while nothing is loaded, a copy that is loaded later needs a check of its own.
  Task<> verify_copy();
  // Verifies the copy. Throws S3Error for an unknown id. `id` must stay valid.
  Task<std::shared_ptr<AccessKey>> find_key(std::string_view id);
  // Whether the copy still has `key`, unchanged and not suspended.
  [[nodiscard]] bool has_key(const AccessKey& key) const;
  // Throws S3Error if the copy has a suspended key with `id`.
  void refuse_suspended_key(std::string_view id) const;
  // Returns WriteOptions::is_cancelled for a write that `key` has signed.
  std::function<bool()> make_authorization_check(const AccessKey& key,
                                                 std::function<bool()> is_cancelled);
  // Empty until the monitors have imported the documents of release 0.2.0.
  [[nodiscard]] const std::optional<Documents>& get_documents() const { return documents_; }

  [[nodiscard]] bool is_loaded() const { return version_.has_value(); }
  [[nodiscard]] bool is_fresh() const { return is_loaded() && get_age() < kLifetime; }
  // Waits until the copy is fresh, and with `needs_current` not outdated, or the monitors are
  // silent.
  Task<> wait_for_refresh(bool needs_current);
  // Call it periodically. It starts a refresh if the copy is outdated.
  void follow_map();
  // Whether the map, which nodes also supply, shows a change that the copy lacks.
  [[nodiscard]] bool is_outdated() const {
    return version_ != client_.get_map().access_key_version;
  }
  // Whether its keys and policies may grant access, by the gateway's own clock.
  [[nodiscard]] bool is_usable() const;
  // Throws the S3Error for a copy that is not fresh.
  [[noreturn]] void refuse_request() const;
  [[nodiscard]] bool are_monitors_reachable() const { return last_status_.ok(); }
  [[nodiscard]] Duration get_age() const { return runtime_.get_time() - refresh_time_; }

 private:
  friend class DeferredCheck;

  // As AuthorizationCheck::find_version.
  std::optional<uint64_t> find_authorization_version(uint64_t key_hash);
  void request_refresh();
  void schedule_refresh();
  void start_refresh();
  void watch_refresh();
  // The monitors omit the keys, and the text of the documents, up to `known_epoch`.
  void load_configuration(uint64_t known_epoch);
  // Applies one page after another. The keys that change after `version` are loaded again later.
  void load_page(const proto::ConfigurationQuery& query, uint64_t version);
  void update_keys(const std::string& start_after_id, const proto::AdminResult& page);
  // Fails if the copy lacks an omitted text, as after a rebuild of the monitors from a backup.
  bool update_documents(const proto::DocumentList& list);
  void finish_refresh(const Status& status);

  Runtime& runtime_;
  ClientCore& client_;
  ConfigurationLease lease_;
  ConfigurationLease::Confirmation confirmation_;                        // Of the latest attempt.
  std::map<std::string, std::shared_ptr<AccessKey>, std::less<>> keys_;  // Null if suspended.
  std::optional<Documents> documents_;
  Documents next_documents_;  // The pages that the current load has received.
  std::optional<uint64_t> version_;
  Status last_status_;
  TimePoint start_time_;    // Of the latest attempt.
  TimePoint refresh_time_;  // The start of the latest attempt that succeeded.
  bool is_refreshing_ = false;
  bool is_refresh_requested_ = false;  // By the lease or by a write.
  // Since the last success, a refresh has failed or was late while this thread was running.
  bool are_monitors_silent_ = false;
  TimerId timer_{};  // Starts the next refresh, or watches the current one.
  // At most one for each connection.
  std::vector<StatusCallback> current_waiters_;
  std::vector<StatusCallback> next_waiters_;
};

}  // namespace picket::gateway
