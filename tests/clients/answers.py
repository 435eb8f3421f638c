"""Checks what libraries make of the node's replies: a right result or an error, and no other."""

import argparse
from contextlib import ExitStack

import bullmq_jobs
import celery_jobs
import declined_cards
import listings
import overdue_fans
import php_answers
import redirections
import subscribers
from nodes import Nodes, free_base_port

CHECKS = [
    # It needs a cluster in which nothing has moved yet.
    listings.check_redis_py,
    redirections.check_unwatch,
    php_answers.check_error_codes,
    php_answers.check_transactions,
    php_answers.check_refusals,
    php_answers.check_listings,
    redirections.expect_errors_in_a_drain,
    redirections.expect_automatic_pipeline_to_fail,
    redirections.expect_unawaited_commands_to_change_order,
    overdue_fans.check_waiting_room,
    declined_cards.check_payments,
    declined_cards.check_new_payments,
    bullmq_jobs.check_backlog,
    bullmq_jobs.check_pause,
    bullmq_jobs.check_stalled,
    bullmq_jobs.check_backlogs_with_more_time,
    bullmq_jobs.check_outage,
    bullmq_jobs.check_no_settings,
    bullmq_jobs.expect_backlogs_to_meet_the_limit,
    bullmq_jobs.expect_outages_to_upset_it,
    celery_jobs.check_late_return_of_jobs,
    celery_jobs.check_full_cluster,
    celery_jobs.check_logins,
    celery_jobs.check_own_transport,
    celery_jobs.check_no_settings,
    celery_jobs.check_celery,
    subscribers.expect_valkey_py_to_raise_moved,
    subscribers.expect_redis_py_to_stay_with_a_dead_node,
    bullmq_jobs.expect_clean_to_fail,
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    parser.add_argument("--base-port", type=int, help="default: a free one")
    parser.add_argument("--only", default="", help="a part of the names of the checks to run")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        nodes = Nodes(arguments.binary, arguments.base_port or free_base_port(), stack)
        for check in CHECKS:
            name = f"{check.__module__}.{check.__name__}"
            if arguments.only in name:
                check(nodes)
                print(f"{name} passed", flush=True)


if __name__ == "__main__":
    main()
