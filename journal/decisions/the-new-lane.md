# The new lane
