//! Load generator with checked answers, for any Redis Cluster.
