#include "store/index/index_overlay.h"

namespace picket {
namespace {

class OverlayReader final : public IndexReader {
 public:
  OverlayReader(std::shared_ptr<IndexReader> base, std::shared_ptr<const IndexOverlay> overlay)
      : base_(std::move(base)), overlay_(std::move(overlay)) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    Result<Values> values = base_->get_values(keys);
    for (size_t index = 0; values.ok() && index < keys.size(); ++index) {
      const auto change = overlay_->find(keys[index]);
      if (change != overlay_->end()) (*values)[index] = change->second;
    }
    return values;
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    auto change = overlay_->lower_bound(begin);
    bool continues = true;
    const auto visit_changes_before = [&](std::string_view limit) {
      for (; continues && change != overlay_->end() && change->first < limit; ++change) {
        if (const auto& [key, value] = *change; value) continues = visit(key, *value);
      }
    };
    Status status =
        base_->scan_range(begin, end, [&](std::string_view key, std::string_view value) {
          visit_changes_before(key);
          const bool is_changed = change != overlay_->end() && change->first == key;
          if (continues && !is_changed) continues = visit(key, value);
          return continues;
        });
    if (status.ok()) visit_changes_before(end);
    return status;
  }

 private:
  std::shared_ptr<IndexReader> base_;
  std::shared_ptr<const IndexOverlay> overlay_;
};

}  // namespace

std::shared_ptr<IndexReader> create_overlay_reader(std::shared_ptr<IndexReader> base,
                                                   std::shared_ptr<const IndexOverlay> overlay) {
  return std::make_shared<OverlayReader>(std::move(base), std::move(overlay));
}

}  // namespace picket
