# Jobs and sites

## etcd 3.6
