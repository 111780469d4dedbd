# 4501-one-leader
