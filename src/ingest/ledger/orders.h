// Lets each order of an operator take effect at most once, and never after a later one. A command that gets
// no answer sends its order to the next origin, and the first may still pass its copy on at any time.
#pragma once

#include <functional>

#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

// Calls `obey` for an order that is new, still in time, and was given after the last one for its channel or
// site. A repeat gets the first verdict again. A revocation or a lift yields only to a later opposite for
// the same name. A fact with no `order` is always obeyed, though a backend's revocation counts as such an
// opposite.
IngestResult obey_once(Draft& draft, const IngestRequest& fact, const std::function<IngestResult()>& obey);

}  // namespace tidewave::ingest
