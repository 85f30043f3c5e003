# It shares the parser of the rules, the access log and the coroutines with the gateway.
picket_add_library(expiry picket_gateway)
