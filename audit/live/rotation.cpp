#include "audit/live/rotation.h"

namespace audit {

Rotation::Rotation(Mesh& mesh, Api& api, const Backend& backend, Record& record)
    : mesh_(mesh), api_(api), backend_(backend), record_(record) {}

// It does not wait for the matches that are left empty, since nobody will show their tickets.
void Rotation::advance() {
  if (is_done() || (confirmed_ == Keys::kSwapped && !backend_.are_over(false, confirmed_at_))) return;
  published_ = static_cast<Keys>(static_cast<int>(confirmed_) + 1);
  if (published_ == Keys::kSwapped) record_.secret_swap.began = now();
  mesh_.set_keys(published_);
}

void Rotation::confirm() {
  if (std::exchange(confirmed_, published_) == published_) return;
  confirmed_at_ = now();
  if (confirmed_ == Keys::kSwapped) record_.secret_swap.ended = confirmed_at_;
  api_.use_token(mesh_.new_token());
  for (uint32_t relay = 0; relay < api_.relays(); ++relay) {
    const auto trespass = [&](const std::string& token, bool is_retired) {
      record_.trespasses.push_back({is_retired, api_.call(token, relay, true, "/v1/matches", "{}")});
      record_.trespasses.back().answer.call = Call::kCreate;
    };
    record_.reloads.emplace_back(api_.get(relay, "/v1/status")).call = Call::kStatus;
    trespass(mesh_.read_token(), false);
    if (is_done()) trespass(mesh_.old_token(), true);
  }
}

}  // namespace audit
